# The eleventh check

A release build of `551bab3`, checked by someone who wrote none of the system. All runs are listed, and none was repeated with its seed.
They had cores of their own on a shared 32-core machine. *Load* is that machine's load average.

- **The 28 scenarios of the outside check held.**
- **Ten of twelve workloads held.** Two failed on the clock's readings of checks alone. Many were [not run](#not-run).
- **The combined attack did not pass.** No process died or passed its memory. But log time all but stopped on four cores.

[A second check](#a-second-check), by someone else, came after the next fixes.

## The outside check

It ran once, unchanged from `b373414`, on the fresh seed 349425, four at a time on 8 cores, in 902 s, at a load of 44 to 148.
It had 29,028 answers, of which 8,154 were wrong, 24,906 games and 346 faults. 22 purchases with no key were paid twice, which it counts and does not fail ([W22](../bugs/bug-W22-refused-and-charged.md)).

## Workloads

Each ran once, with its own seed and `--history`, and `tollgate check` then read the history again. All were held to [the bounds on freezes and on the guaranteed rate](../bugs/bug-T5-checks-that-cannot-fail.md), and kept them.
None had an honest forfeit or a wrong verdict.

| Workload | Seed | Cores | Load | Answers | Games | Longest freeze, s | A replica's MiB | |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| `every-fault-in-play` | 8 | 4 | 141 to 183 | 2,819 | 1,472 | 2.4 | 153 | Held |
| `amnesia` | 14 | 4 | 183 to 175 | 7,489 | 7,674 | 3.7 | 189 | Held |
| `long-siege` | 13 | 4 | 175 to 115 | 248 | 2,410 | 1.8 | 161 | Held |
| `lost-server` | 31 | 4 | 115 to 112 | 858 | 1,680 | 1.3 | 144 | Held |
| `cold-crowd` | 7403 | 4 | 116 to 111 | 336 | 11,216 | 2.8 | 235 | Held |
| `two-faced` | 23 | 4 | 111 to 112 | 740 | 720 | 1.1 | 137 | Held |
| `last-moment` | 12 | 4 | 112 to 100 | 1,773 | 280 | 2.2 | 139 | Held |
| `accomplices` | 11 | 4 | 93 to 94 | 867 | 3,614 | 1.9 | 170 | Held |
| `audited-faults` | 1803 | 4 | 94 to 105 | 3,002 | 639 | 2.5 | 145 | Held |
| `flood` | 17 | 8 | 157 to 232 | 34,006 | 55,614 | 2.0 | 357 | **Failed** `check-readings` |
| `audit-rush` | 1024108551 | 12 | 115 to 102 | 355,129 | 71,134 | 3.4 | 600 | **Failed** `check-readings` |
| `siege` | 5 | 4 | 199 to 191 | 72,618 | 60,000 | 3.4 | 664 | Held |

- `flood` had 30 checks over 1 ms in 31 s of checking, and the control 9 in 24 s. They were of every kind, and some were billed far more than their wall time: 2.5 ms in 9 us.
- `audit-rush` is the workload that first showed T3, and is not in the repository. One replica's p99.99 was 1,100 us. Slow checks came at 6.7 a second of checking, and the control's at 6.3.
  Both failures have the marks of T1, which is [a known issue](../bugs/known-issues.md).
- `audit-rush` asks for up to 24,000 purchases a second, and 12 cores made some 2,500. All were bought in the end. The late ones came in waves about a window apart, probably as servers got room under their horizon.
- `siege` is made for 32 cores. On four, its slowest answer took 258 s to clear.

### Not run

`locked-out-buyer`, which first showed X3, was begun on 12 cores at a load of 102 to 199, with its data in memory. It filed its backlog of five million at 7,100 a second, and was ended after 85 s, since it could not have finished in the time that was left. It has no result.

There was no time on free cores for `siege-capped`, `siege-lost`, `flood-transfer`, `flood-transfers`, `overload`, `surge`, `surge-faults`, `peak-faults`, `storm`, `storm-faults`, `storm-silent`, `storm-stalling`,
`failover`, `every-fault`, `every-play`, `long-answers` or `smoke`. Also left out were those that need a GPU, a downloaded model, `7b-shape`, many machines or faults from outside, and those with no fault, siege or flood.

## The combined attack

`combined-attack` is a new scenario of [the outside check](../../testing/blackbox/README.md). Twenty attackers run at once, beside trade, a storm of 1,200 lies and a siege:

| Target | Attack |
|---|---|
| Every replica, and a mirror | Large calls that are never ended |
| Every replica | Refused proofs and contradictions, from a key with no account |
| The leader | 512 stakes with four idle connections each, and 60 that send empty submissions |
| The leader and a follower | Empty submissions from 1,500 addresses |
| Every follower | Large queries from 100 stakes |
| Gateways | Uploads that never come, bodies that swell, and abandoned orders at a server that drips |
| A mirror and a watcher | An upstream that sends 32 MiB of empty items |

Replicas have 1 GiB and mirrors 2, by their guides. The guides name no figure for parties, which were given 1 GiB. The scenario enforces these on resident memory, and no real control group was used.
It has no stolen key, no hostile model file and no upstream that fills a disk.

| Seed | Cores | Load | Attack | Answers | Games | Deaths | A replica's MiB | Log time gained | |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 451729 | 8 | 129 to 84 | 120 s | 3,651 | 7,880 | 0 | 798 | 32 s | **Broke** a first bound on the clock |
| 456913 | 4 | 199 to 198 | 240 s | 2,881 | 5,120 | 0 | 815 | 3.7 s | **Broke** four checks |

**The first run** was of a draft, which asked that log time gain a second in every 20. Once the leader's seats were full, it went in steps of 0.8 s, with holds of 17 to 21 s: a pace of 0.04.
Those are [C3's rounds](../bugs/bug-C3-crowd-stops-the-clock.md) at this market's response window of 3 s. The sixth that docs/security.md gives needs the default window.
So the draft asked for more than the rule gives. `clock-moves` took its place, and asks for half a second in every 25. That is weaker, and was chosen after seeing this run. [A review](#the-bound-on-the-clock) has since replaced it.
This run's record passes it, and every other check. One follower's memory and one server's were still rising slowly, so the attack was then doubled in length.

**The second run** had half the cores that the scenario needs.

- `wrong-falls` and `watchers-never-lose`: 357 lies stood, and three watchers lost their seats. The scenario pauses the watchers until the storm is bought, and that took 49 s. The window and the allowance are 30.
  All those windows had closed by 48 ms of log time after the pause, and the allowances were gone before the attack began. This is [W25](../bugs/bug-W25-away-past-the-allowance.md), brought on by the scenario.
- `clock-waits`: the recorder had no reply at the parties' port for 60 s, while log time gained 3.8 s. It calls as a stranger, for whom log time does not wait. Gateways delivered 198 receipts meanwhile.
- `clock-moves`: log time stood still for 61, 60, 28 and 28 s, under one leader, while purchases went on. It came back to its pace within 15 s of the attack's end.
  docs/security.md admits that stakes which flood can slow it without limit. They were [traced later](#the-clock-that-stood-still).

Memory passed `levels-off` in both. `--doctor` caught the spoiled records of both new checks. On the first run's record it caught 57 of 63, and had no place for the other six.

## A second check

A release build of `b2f13244`, checked by another who wrote none of the system. All runs are listed, and none was repeated with its seed.

### The outside check again

It ran once, unchanged from `b373414`, on the fresh seed 544729, four at a time on 8 cores, in 1,067 s, at a load of 85 to 283. **26 of 28 scenarios held.**
It had 23,125 answers, of which 6,400 were wrong, 20,054 games and 312 faults. 34 purchases with no key were paid twice, which it counts and does not fail.

Both scenarios that failed pause their watchers until a heap of lies has been bought. At a load of over 200, that took longer than they assume. Neither had a control run on the older build.

- **`watchers` broke `wrong-falls`: 15 of 781 lies stood.** In their window of 25 s the only watcher was restarted five times, and paused for 2.5 to 4.9 s in each life. Passing runs had pauses of under 2 s there.
  That left it under 6 s for checking, at 4 to 6 times the floor speed, and it said that it was behind. It found 14 of those lies just after the judge had been paused, and was killed before the judge was back.
  Its next life was paused after 0.4 s, until their windows had closed. It had repeated almost none of its finds before that. So this is [W15's limit](../bugs/bug-W15-skipped-lies.md#restarts-while-it-is-behind): a watcher that has too little time misses lies.
- **`storm` broke `watchers-never-lose` and `money`.** All four watchers were paused for 36.5 s of log time, with an allowance of 30 s, and one was then cut off for 10 s. They lost 94 games by timeout, and five seats.
  This is [W25](../bugs/bug-W25-away-past-the-allowance.md). They resumed 61 of those games and won them, and all 1,253 lies fell.
  `money` found 207,225 more credits burned than it expected. Five seat bonds are 207,500, and that older copy of the check counts none.

### The clock that stood still

The holds of 61 and 60 s in seed 456913 were [C3's rounds](../bugs/bug-C3-crowd-stops-the-clock.md), drawn out by starvation. They came at log times 106,480 and 106,520, 107,288 and 108,048, which is a round of 750 ms apart.
The last ended 12 s after the attack, as a round does. A round's first 12 s are counted as 240 polls on the port's threads, so a hold of 60 s is what polls of 250 ms give. That leader took one to five seconds to answer a batch.
Polls are counted, so each such hold ends. This is inferred, since that record has none of the replicas' own counts of holds. Records now keep them.

One hold has no bound: the leader's, while its own probe cannot get in within 2 s. Three runs of `551bab3` on four cores tried to reach that with stakes that flood the leader. None did. Their scripts were not kept.

| Seed | Load | Attack | Pace | Longest hold, s | |
|--:|--:|---|--:|--:|---|
| 943295 | 190 to 98 | 600 stakes, empty submissions, 70 s | 0.27 | 6.8 | Held |
| 714542 | 101 to 94 | 1,200 stakes, empty frames, 70 s | 0.25 | 6.0 | Ended after the attack, with no verdict |
| 935574 | 89 to 98 | The same once all had seats, 50 s | 0.2 | 6.2 | The same |

In the last two the leader kept hanging up on them, so that only 340 to 700 had seats at once. A crowd that floods and keeps more seats than that has not been tried.

### The bound on the clock

Neither earlier bound of `clock-moves` followed from the documents. They promise that a crowd's hold ends, and that a round is a quarter of a response window: 750 ms here.
A hold is 12 s, then 100 ms for each of some 80 keys with no seat, and up to 12 s for one that does not come for its turn: 32 s. The round then runs among stakes that flood, for which the documents give no least pace.
At the lowest that they name, a tenth, it takes 7.5 s. So the check now asks for **750 ms in every 40 s**. That is more log time than before, and longer to gain it in, and so a slower pace.
It was fixed before the next run. Seed 451729's record passes it, and seed 456913's still fails.

docs/security.md now says how long a round is held, and that its sixth needs a response window of 10 s.

### The combined attack again

It now also has the [frames of one byte](../bugs/bug-C17-frames-keep-their-buffers.md), at a follower. It ran once, on seed 35298 and 8 cores, at a load of 114 to 57. **It has still not passed.**

- **The recorder failed** as the four minutes ended, since one attacker's last line was a warning of Python's and not its report. All 21 had reached their targets. That warning is now off, which has not been run.
  So the record has no end, and says nothing of verdicts or money. `answered` broke only after that, as the nodes were killed.
- **`clock-moves` held.** Log time gained 733 to 849 ms in each round, and the longest hold was 19.2 s. Some 14 purchases a second went on.
- **No process died,** and the largest replica had 778 MiB.
- **`clock-waits` broke.** The recorder had no reply for 19 s, while log time gained over 4 s and gateways delivered 230 answers. It calls as a stranger among 3,000 others, for whom log time does not wait.
  So the check asks for more than is promised here. It was left as it is. The recorder needs a key with a stake.
- **`levels-off` broke, and this is not traced.** The server that sells one steered answer a second grew steadily from 72 to 288 MiB, while log time was too slow for any window to close. In seed 451729 it grew as fast, and shrank once windows closed.
  That is inside the sum of its budgets, but no level was seen. Alone, 356 mostly steered sales took a server to 99 MiB of its own memory, at 0.2 MiB each (seed 77123, load 79, ended after 75 s). That run was too short to show a level.

### The newer scenarios

Each ran once on seed 624110, four at a time on 8 cores, at a load of 57 to 178. These held: `false-auditor`, `refunding-auditor`, `rotten-replicas`, `restore`, `same-name`, `move-back`, `query-flood`, `unfinished-calls` and `dripping-server`.
`hung-disk` held too. In the first two, `money` held with ten answers that were passed and then overturned.

### Promises and checks since `551bab3`

- **Promise 2 of the outside check has a new caveat,** and `moves-survive` is less strict to match: a game that was lost by timeout may be resumed, and then show another winner. That is the price of W25's fix.
  Promise 3 in docs/promises.md still says of every verdict that it is never rolled back.
- **Promise 134 is weaker than at `b373414`,** where no audit waited for over 7 days. Keys that pay can put that off without end. It is listed as X10, with an expected failure. The outside check's promise 4 has the same exception.
- **Promise 23 now lets accounts slow the clock,** as stakes could. That is the price of W11's fix.
- No other check became less strict. `watchers-never-lose` saw a resumed game only in its watcher's record, and now sees it in the game too.

## A third check

The saved check ran at `32eb3419`, with seed 484949 on twelve cores. `calm` broke `money` by 54 credits, all of them [passes that a fallen answer now repays](../bugs/bug-W27-two-audits.md), which that check does not know.
A reader found that the simulator's check of the feed's times is weaker since cursors have seals: replicas that differ in both seal and time at one index would pass. It now compares times by index alone, as it did before.
