# B264: a voter that keeps restarting ends the others' slow installs (open)

**Found by** an independent test of the fix of [B241](bug-B241-an-election-that-never-ended.md), on real processes. The build before that fix has it too.

**How it shows.** After a power cut two replicas hold the log, and three on disks that flush in 200 ms need snapshots. One of those restarts every 30 s, or is cut off for 4 s as often. Each time a new term throws away the other two's snapshots, and nothing was sold in 240 s. With that voter stopped for good, the judge served after 56 s.

**Cause.** An install takes about 200 flushes, all after the last part has been sent. The candidate counts only parts as gains, so after 20 s it takes those transfers for hung. The two holders and the voter that has come back then pass a pre-vote.

**Not tried.** Having the voter report the progress of its install. To count every install as gaining would let two hung disks hold the election up for good.

**Test.** judge `a_replica_that_restarts_ends_no_other_voters_slow_install` is expected to fail.
