# X19: a saved silence outlasts the party's goodbye at another replica

Closed by [numbered processes](../decisions/process-numbers.md). The rest of this entry is from before that.

**Found by** a test that [failed now and then](bug-T8-parties-that-fell-silent.md).

**How it shows.** Most bonded parties fall silent at a replica, which saves that and is killed. They get in at another replica, and leave for good. The first restarts before log time has gained 3 s, and reports them as silent.
The clock then waits for the whole reserve, or until enough of them connect.

**Cause.** Absences are dated in log time, which stands still meanwhile. So nothing says whether the silence or the goodbye came last.

**Why it stays.** A party may also keep its first line, visit the second replica, close that line, and then be cut off at the first. If the two replicas hear no leader meanwhile, they report just the same.
To let the goodbye win would run the clock against that party, and where the two conflict the judge holds the clock.

**What was tried.** The leader remembered each party that it had seen fall silent at one replica, and then arrive at another and leave. It ignored that party's silence in the rolls of the first replica's later runs.
In the tests' model of two replicas that cured this case. But the first lines can come back unknown to the leader, outlast the visit, and be cut again. The clock then ran against parties that were kept out, so the change was not kept.

**What is left.** Numbers on silences or on lines would tell those two orders apart, and are still not safe. A goodbye ends one line, and a second process with the same key can say it while the first is still cut off.
The replicas then see the very steps of this bug's test. A safe fix needs each line to name its process, and a goodbye that says that the process is ending. Replicas would have to save both, and pass them from leader to leader.
That changes the parties' protocol, the soundings and the saved roll, and was not built.

**Tests.** judge `a_market_settles_though_its_parties_fell_silent_at_one_replica_and_left_by_another` is expected to fail.
`the_clock_waits_for_parties_that_are_cut_off_again_after_a_goodbye_elsewhere` passes, and failed under the attempt.
