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
