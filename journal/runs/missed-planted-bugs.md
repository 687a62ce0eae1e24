# The five planted bugs that the simulator missed

[The simulator missed five](game-tree-simulation.md#planted-bugs) of its planted bugs. Runs are counted from seed 0, and each seed that catches a bug holds without it.

| Bug | Why it was missed | What catches it | In run |
|---|---|---|--:|
| `second-game-rewrites-the-first` | No run had a second game | The kind `rematches`, whose windows outlast a timeout | 1 |
| `restarted-server-forgets` | Watchers saved the answer, and the server's own loss was checked only if its answer fell | `Fairness` checks the feed's word of that loss | 18 |
| `restarted-standby-forgets` | Watchers covered for it, and it was down for only 200 ms, at any time | In half of the runs with an honest standby no watcher volunteers, and it is down when its server is called late | 7 |
| `warning-leaves-out-the-replay` | A replay fitted in the rest of the warning | Half of the slow `orphans` runs have replays five times as slow | 23 |
| `picks-in-the-order-heard` | It needs a short lie that is filed after many decoys and dissected before them in one tick, against a rich watcher with one core and no cache | A sixth of the `deadlines` runs stage that | 57 |

**Two false catches.** The new check of a server's own game first "caught" the standby's bug in seed 21. That run has no allowance, so a server that was lost for good counted as away for 1 ms.
With that mended, taking the volunteers away was not enough: 200 runs missed the bug, since a standby enrols as soon as it hears. And `rematches` first broke `Durability` with no bug planted, because the check learned of
second games only from refusals.

## Since bundles

Nineteen bugs in the replicas were hunted again at `75e31d4a`, from seed 0. They were put into one build by hand, each behind a switch, since a build costs more than most hunts.
The catching seeds were not run again without their bugs, but each broken promise is the one that its bug should break.

| Caught in run | Bugs |
|--:|---|
| 1 | `whole-before-its-refill`, `whole-while-sweeping`, `dropped-overdraft`, `three-signatures-in-a-check`, `cut-off-leader-stays`, `leader-blames-itself-for-dead-peers` |
| 2 to 4 | `slow-leader-stays`, `idle-checks-excuse-a-slow-leader`, `leader-of-a-bare-quorum-stays`, `leader-gives-way-to-the-equally-slow` |
| 6 to 9 | `clock-ignores-queued-moves`, `acknowledging-before-fsync`, `stale-read-on-a-follower`, `dropped-refusal`, `stale-read-on-an-old-leader` |
| 10, 13, 59 | `no-fast-election`, `deaf-leader-runs-the-clock`, `commit-beyond-the-log` |
| **Not in 150** | `entry-before-its-payload`, which run 17 caught before bundles |

**That one is open.** The script's limit of 1,000 runs was not tried. The likely reason is that every payload is now pushed, so a follower that does not wait for one
stores it a moment later anyway. The simulator sees only tokens that are lost for good. It should also count, as a receipt is given, the disks on which that payload would survive a power cut.
The judge's own test `no_replica_appends_a_claim_before_it_has_flushed_the_payload` does fail with the bug.
