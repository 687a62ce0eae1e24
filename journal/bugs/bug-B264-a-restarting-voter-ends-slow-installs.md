# B264: a voter that keeps restarting ends the others' slow installs

**Found by** an independent test of the fix of [B241](bug-B241-an-election-that-never-ended.md), on real processes. The build before that fix has it too.

**How it shows.** After a power cut two replicas hold the log, and three on disks that flush in 200 ms need snapshots. One of those restarts every 30 s, or is cut off for 4 s as often. Each time a new term throws away the other two's snapshots, and nothing was sold in 240 s. With that voter stopped for good, the judge served after 56 s.

**Cause.** An install takes about 200 flushes, all after the last part has been sent. The candidate counts only parts as gains, so after 20 s it takes those transfers for hung. The two holders and the voter that has come back then pass a pre-vote.

**Fixed.** The candidate remembers how long a voter's transfer had stalled when it was cut short, and allows the next twice as long. Each holder can so lose one campaign, and a hung disk still ends its hold.

**Rejected.** To ask the restarted voter again in the same campaign: it may not vote in a term that began before its boot. To have the voter report its progress: the flushes are inside the store's library.

**Test.** judge `slow_installs_finish_though_a_third_voter_keeps_restarting`. It replaces an expected failure which asked that even the first campaign outlive installs that hang, and so could not tell a slow disk from a hung one. The run on real processes was not repeated.
