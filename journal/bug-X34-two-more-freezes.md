# X34: log time can stand still for over five seconds after a run of faults

Open. It costs time, and no verdict. No fix was built.

**Found by** the simulator, in 2 of 3,500 fresh runs from seed 880,000,000, at `3b418d1e`. Both seeds fail at `fb4f6504` too. Each run ends at the bound, so how much longer the freeze would last is not known.

| Seed | What happened |
|---|---|
| 880000153 | The leader was killed during two cuts. Its successor needed two followers that were behind its log, and sent both a snapshot. Both refused it, since no other replica could bear it out, and both took it at the second try. That is a neighbour of [X18](bug-X18-slow-after-a-split.md) |
| 880000664 | A power cut, a cut, slow disks and a pause of all five left no leader. Terms 2 and 3 gave none, and term 4's came 3.5 s after the last slow disk had mended. Log time then stood still for 1.5 s more. Why was not traced |

**Tests.** sim `log_time_keeps_its_pace_while_two_followers_need_one_snapshot` and `log_time_keeps_its_pace_after_slow_disks_have_spoiled_an_election` are expected to fail.
Each replays its seed, so a change that only alters the run can also make it pass.
