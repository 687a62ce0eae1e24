# The ninth check

[The outside check](../../testing/blackbox/README.md), run while the bugs of `b373414` were being fixed, by someone who wrote none of the system. All runs are listed.
They had cores of their own on a shared 32-core machine. *Load* is that machine's load average as a scenario's faults ended. `b373414` was a release build, and the others optimised debug builds.

**The 28 scenarios that the check had before all held. Ten new ones each break `b373414`. After the fixes eight of those held, one broke a check through what is probably the recorder's fault, and one shows that a flood still delays a party's restart.
None of those runs of a fixed build lost anything acknowledged, or gave a wrong verdict. In [later runs](#later-runs), lies became final.**

## The whole set, unchanged

At `f4b1520`, on the fresh seed 946290, four at a time on 8 cores, in 848 s. It had 27,527 answers, of which 6,073 were wrong, 20,095 games and 349 faults.
That commit did not yet have the fixes for replaced replicas, among others. The three limits were not run.

| Scenario | Answers | Games | Faults | Load | |
|---|--:|--:|--:|--:|---|
| `calm` | 460 | 300 | 0 | 95 | Held |
| `rolling` | 1,016 | 461 | 39 | 175 | Held |
| `replicas` | 1,201 | 507 | 10 | 271 | Held |
| `amnesia` | 1,036 | 451 | 22 | 257 | Held |
| `replace` | 680 | 627 | 13 | 150 | Held |
| `nemesis` | 1,171 | 748 | 56 | 147 | Held |
| `lose-two` | 824 | 467 | 8 | 157 | Held |
| `partitions` | 1,212 | 451 | 13 | 121 | Held |
| `deaf-leader` | 585 | 365 | 2 | 125 | Held |
| `minority` | 996 | 301 | 4 | 120 | Held |
| `one-way` | 1,498 | 447 | 6 | 106 | Held |
| `narrow-in` | 927 | 467 | 1 | 108 | Held |
| `narrow-out` | 569 | 260 | 1 | 111 | Held |
| `rot` | 518 | 140 | 6 | 132 | Held |
| `narrow-links` | 1,443 | 651 | 6 | 131 | Held |
| `relapse` | 1,011 | 940 | 2 | 142 | Held |
| `crowd` | 959 | 1,547 | 21 | 140 | Held |
| `servers` | 897 | 700 | 13 | 130 | Held |
| `watchers` | 1,505 | 958 | 22 | 123 | Held |
| `gateways` | 1,322 | 588 | 15 | 124 | Held |
| `storm` | 1,840 | 5,457 | 5 | 119 | Held |
| `brink` | 386 | 252 | 4 | 135 | Held |
| `long-pauses` | 491 | 208 | 5 | 264 | Held |
| `slow-start` | 707 | 271 | 4 | 282 | Held |
| `standby` | 685 | 559 | 4 | 153 | Held |
| `mirror` | 1,313 | 415 | 11 | 160 | Held |
| `throttled` | 1,176 | 812 | 4 | 172 | Held |
| `chaos` | 1,099 | 745 | 52 | 116 | Held |

## New scenarios

They were written from the documents and the reports of bugs. Each ran on 4 cores, two or three at a time unless it says otherwise.

| Scenario | At `b373414`, seed 1 | Load | At `aea48e7` | Seed | Load |
|---|---|--:|---|--:|--:|
| `same-name` | Acknowledged claims and moves were rolled back | 257 | [Broke `pays-once`](#what-broke) | 4754 | 193 |
| `move-back` | The same | 230 | Held | 4754 | 193 |
| `rotten-replicas` | A replica served on a damaged state, and signed it | 142 | Held | 4754 | 127 |
| `hung-disk` | Right answers fell | 142 | Held | 4754 | 130 |
| `restore` | Right answers fell, and 32 lies stood | 251 | Held | 4754 | 124 |
| `false-auditor` | Buyers paid twice, or for an answer that they did not get | 126 | Held | 4754 | 126 |
| `standby-restarts` | Right answers fell | 140 | Held | 6228 | 130 |
| `unfinished-calls` | A replica took 2,910 MiB, and the gateway refused 35 of 37 bystanders | 120 | Held | 6228 | 139 |
| `dripping-server` | The gateway refused 50 of 57 bystanders | 122 | Held | 6228 | 118 |
| `query-flood` | 11 lies stood, and parties spent allowance. The cause was not traced | 247 | [Broke `allowance-kept`](#what-broke) | 6228 | 135 |
| The same, alone | | | Broke `allowance-kept` and `answered` | 6228 | 99 |

Two ran once more at `c328b09`, which has further fixes, each alone and with seed 6228. `query-flood` broke `allowance-kept` again, at a load of 138. `same-name` held, at 106, which does not undo its first result.

A first draft of `move-back` also ran at `b373414`, with seed 1 and a load of 224. It gave the old process the new cluster file, which the guide does not, so that process ended and showed nothing.

The older scenarios are as they were. On the 28 records above, the older checks have the same cases and results as before. Two parts of them pass over a false auditor, which only `false-auditor` has:
its challenges may come after the window, and its bonds cannot be told from the pest's in the servers' damages. `--doctor` caught 57 of 57 spoiled records.

## What broke

**A flood of queries delays a restart (X7).** In `query-flood`, 100 bonded keys keep 500 large queries open at each follower, and a server and a watcher are killed and wiped.
In the first run the watcher logged its first audit some 5 s after its start, and spent 2,374 ms of its allowance. In the second, which ran alone to rule out its neighbour, the server took some 9 s to start, and spent 1,235 ms.
In the third the watcher again took some 5 s, and spent 2,503 ms.
Each starts within a second with no flood, and the check allows a restart 1 s beyond the response window. The server logged that it reached only three replicas, so connections or first reads are probably slow at a flooded follower.
The flood shares the four cores, so a lack of processor time is not ruled out. No game was lost.

**The end of that flood stopped log time for 60 s**, in the second run only. That is the length of the hold for [parties that fall silent](../bugs/bug-W1-deaf-leader.md). But these had been killed, so their connections were closed.
The leader logged nothing. No check fails on this. `answered` failed on a batch that was sent on a connection which had been idle for that minute.

**One purchase with no key was paid twice** in `same-name`, of 1,286 cases. The documents allow that if the gateway had sent its response before the buyer hung up. It probably had: the recorder was starved
just then, and a timeout of 1 s took 4.7 s. Another answer of the same log time reached its buyer before this hang-up was recorded. The check excuses such a case by the last log time that the recorder has read,
and it had read none since the stall. The record cannot settle it, and the check is unchanged.

## The list

A second reading of the brief and the documents at `b373414` added [numbers 50 to 65](../../testing/blackbox/promises.md). Some had been only a part of number 49. The new scenarios also check parts of 37, 38, 41 and 42.

## Later runs

Two added scenarios broke a check at `68a04cc`, on four cores of a busy machine. Neither lost data or gave a wrong verdict.

- **`move-back`, seed 164038, load 200:** `pays-once`, in 1 case of 1,136. It looks like the case in `same-name` above: no key, a buyer that hung up, and a recorder that was starved for 3.6 s.
  That would be the open part of [W22](../bugs/bug-W22-refused-and-charged.md). The record cannot prove it.
- **`rotten-replicas`, seed 960419, load 108:** `answered`, in 1 case of 4,896. An accomplice's batch failed at once, on a connection that had been idle for 75 s.
  The recorder answers no pings while it is idle, and a replica now hangs up on a connection with a ticket after 60 s of that. This cause is inferred.

The whole saved set ran again at `68a04cc`, with seed 406100, on eight cores at a load of 37 to 200. It had 23,454 answers, 18,449 games and 293 faults. **27 scenarios of 28 held.**
In `watchers`, 80 lies of 735 became final, at a load of 44. That is the system's fault, and [W15](../bugs/bug-W15-skipped-lies.md) stays open.

## The last runs

The whole saved set ran at `a97be1a`, an optimised debug build, with seed 612748, six at a time on 12 cores at a load of 44 to 235. It had 20,177 answers, of which 5,982 were wrong, 17,819 games and 287 faults.
**24 scenarios of 28 held.** Nothing acknowledged was lost. 43 purchases with no key were paid twice, which the check counts and does not fail.

| Scenario | Load | What broke | Cause |
|---|--:|---|---|
| `watchers` | 99 | 42 lies of 751 became final | [W15](../bugs/bug-W15-skipped-lies.md), again |
| `storm` | 114 | Watchers lost 65 games by timeout, and one lie became final | They were paused for longer than their allowance: [W25](../bugs/bug-W25-away-past-the-allowance.md) |
| | | More was burned than the check expected | The check's sum: [T7](../bugs/bug-T7-false-alarms-of-the-outside-check.md) |
| `crowd` | 100 | The only watcher lost a game by timeout, and that lie never settled | W25. Its audit then had no seat to go to |
| `replace` | 117 | Purchases stopped | The recorder's buying thread died: T7. The run has no result for verdicts or money |

Six more scenarios ran there with seed 29051, at a load of 43 to 52. `restore`, `standby-restarts`, `unfinished-calls`, `dripping-server` and `unreachable` held.
`false-auditor` broke `deadlines`, which was the check's error: T7.

**Why the pauses were so long.** `storm` pauses its watchers for 1,200 purchases, which took 46 s. That was the load. Alone on four cores, at a load of 33 to 43, the same purchases took, in the order of the runs:

| Build | Seconds | The five replicas' processor seconds |
|---|--:|--:|
| `b373414`, release | 7.2 | 12.6 |
| `f3b3316`, release | 8.1 | 15.8 |
| `a97be1a`, the same file as above | 8.5 | 17.5 |
| `f3b3316`, release | 8.6 | 16.5 |
| `b373414`, release | 7.9 | 13.7 |

So in these few runs the fixes cost about a tenth more time, and the replicas about a quarter more work. Which fix does was not traced.
