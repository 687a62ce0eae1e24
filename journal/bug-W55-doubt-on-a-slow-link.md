# W55: on a slow link, sound lines were doubted and their work was dropped

**Fixed,** but a start on such a link is still slow.

**Found by** a tester of the parties, on real processes.

**How it showed.** The round trip was 2.5 s, and the allowance 40 s. A server and a watcher were restarted, and later the five replicas. The server spent 26 s of its allowance in one run. In another, on a busy machine, it spent all of it, and 26 right answers fell.
The watcher took 71 and 105 s to start, and lost its seat.

**Cause.** A line that is waited for asks for quick pulses, and is in doubt if none comes in 600 ms. They take a round trip to begin. So each of two lines was in turn doubted and passed over, and its work was dropped before the reply could come.
A line was also given up after 2 s of silence, which is less than one wait for a lost packet there.

**Fix.** A line measures its round trip by how long its streams of pulses take to begin. If the last two took over two beats, it misses only resting pulses until quick ones can have begun, and it may be silent for two round trips.

**Tests.** client `a_sound_line_on_a_slow_link_keeps_its_work` and `a_line_on_a_slow_link_outlasts_a_silence_of_one_round_trip_and_not_of_three`. Both fail without the fix.

**Cost.** On such a link a paused replica is doubted up to a second later, and its line is given up after up to 10 s. A replica that is slow to begin its pulses looks like a slow link. Nothing changes under 300 ms, at the default settings.

**What is left.** A start makes some ten reads in a row before it plays, and that time counts as [time away](bug-W25-away-past-the-allowance.md).
