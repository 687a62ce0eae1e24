# X21: a gateway that was paused refused valid requests for good

Fixed.

**How it showed.** A gateway was paused for 2.5 s, ten times. 29 of 1,422 retries of a paid answer with a `response_format` got a 400, "the automaton would be too large".
After a pause of 32 s, up to 17 of 40 bodies of 70 bytes got a 413. The SDKs retry neither.

**Found by** a tester of the clients, on real processes.

**The cause.** Two limits were in wall time, and passing either was reported as the request's fault.

**The fix.** An automaton gets 2 s of its thread's processor time. A body that has not been read in 30 s gets 408 `request_timeout`, which the SDKs retry.
To count the automaton's work would be exact, but the library does not tell what a transition has cost.

**Elsewhere.** Servers decline as busy when a wait runs out. Tokenizers and the watcher's checks have no such limit. Chat templates already had processor time.
But a template's process that was killed from outside was taken to have passed that limit, which gave a 400. The limit now sends SIGXCPU, and a SIGKILL gives a 503.
The explorer's replay of a right text still stops after 60 s of wall time. That shortens what it shows, and refuses nothing.

**Tests.** These fail without it: steering `an_automaton_that_fits_is_not_refused_for_a_pause`, gateway `a_late_body_is_refused_for_now_and_only_a_large_one_for_good`,
and catalog `a_template_is_not_blamed_for_a_process_that_does_not_start_or_is_stopped`, whose case for the limit now uses SIGXCPU.
With the same pauses, 249 of 249 retries got their answer, and 40 bodies got 31 answers and nine 408s.

**What it cost.** A system call for each state of an automaton. On a starved machine, one that is too large takes longer to refuse.
