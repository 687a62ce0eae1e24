# Load runs and their checks on the game tree

Current.

## The problem

In `orphaned.json`, servers with no standby are lost for good. Before [the tree](game-tree.md), 239 of its 330 right answers fell, and `load` said that every promise held.
Both it and `check` excused any timeout of a server that had been away too long. `moves-survive` had also been loosened, so that `Resume` could turn a verdict back into an open game.

## What is checked now

| Promise | Before | Now |
|---|---|---|
| A right answer stands | Excused if its server was away too long | Only if every watcher was under a fault too. `load` asks whether any is spared for the whole run, and `check` whether any was from the first challenge to the fall |
| A verdict stands | A timeout could be resumed | It belongs to a party, a side and a serial, with no exception. The same in `testing/blackbox` |
| A server within its allowance never loses | Seen by its answer's fall | Volunteers would hide that, so `check` and `blackbox` look at its own dismissal |
| A move survives | No dissection is accepted twice | Also, no assertion's number goes to another assertion |
| Finality | The window has closed | Half of the seats have sent a report past it. It must be final a response window after half have been acknowledged |
| `forced-audit` | | A challenger's timeout forces an audit where there are seats, and nothing else does |
| Collateral | Only a pass takes from it | So does a volunteer that has played: at finality, and a replay's price at most |
| A late refund | | Only for a misdelivered answer, once, and always after an accepted contradiction |

Each has a doctored history that breaks it. The three real histories behind those were recorded again, the two old ones from their own workloads.
With `--no-volunteers`, a tenth of `orphaned.json` fails in both `load` and `check`. CI runs that, and the same with volunteers, in shares and as shipped roles.

## Where the tree shows less

A read gives the moves up to a game's *newest* assertion. A volunteer starts from the top, so a challenger's count can go down without anything being lost.
Comparing counts as before would fail sound runs, and dropping the comparison would check nothing. So on an answer with no volunteer the count may never go down, as before.
With volunteers, it may go down after an acknowledged move only to the depth of a newer assertion that some client saw. After a mere read, or if a player's process was killed, it may go down to 1.
`blackbox` allows 1 whenever a volunteer has moved. A lost move there still shows by being accepted twice.

For the same reason, a challenger's timeout is measured from its first move on such an answer. In return, every timeout of a party whose process was never under a fault now needs an overdue demand, where only a server's did.

`blackbox` cannot tell a volunteer's share of the bonds from its rewards. In a run where a bonded volunteer has saved an answer, it leaves out the sums of bonds and of what is burned.

## Repeated prompts

Every process works out any purchase from the seed alone, and `repeat_share` had to keep that.

| Option | Most that it can repeat (calculated) | |
|---|---|---|
| Each user has one stream of tokens, and every prompt starts with it | The shorter of two draws: 37% at a sigma of 1.28, and 72% at 0.5. Less with many first purchases | Needs no state, but `agents.json` asks for 86% |
| Let conversations grow | Any | Lengths lose their law |
| Work the series out in order. When the share is behind, give a purchase to the user whose last prompt is nearest in length | 38% (tested) | It is behind from the start, so no second user ever begins |
| The same, but a new user begins if no last prompt is within a factor of two | 86% at a sigma of 1.28, to within 1% (tested) | Chosen. It bends `user_zipf` |

Outputs are not repeated, since no plan knows them without running the model.

## Runs

One run each, with `--history`, in the test profile. They shared 8 or 16 cores with other work, on a machine of 32 whose load was 60 to 190, so the times say little.

| Workload | Wrong answers that fell | Games | Verdict p99, s | Dearest check by the meter, µs | |
|---|--:|--:|--:|--:|---|
| `orphaned` | 30 of 30, and no right one | 1,920 | 9.1 | 493 | Held. An earlier run failed `collateral`, which took the volunteers' pay off the wrong sum |
| `every-play` | 58 of 58 | 271 | 12.7 | 493 | Held |
| `accomplices` | 300 of 300 | 3,536 | 1.1 | 543 | Held |
| `every-fault-in-play` | 150 of 150 | 1,470 | 27.6 | 704 | Held |
| `audited-faults` | 187 of 400; the rest were not drawn | 699 | 26.8 | 703 | Held |
| `last-moment` | 40 of 40 | 280 | 28.0 | 673 | Held |
| `two-faced` | 120 of 120 | 732 | 8.3 | 584 | Held |
| `amnesia` | 880 of 880 | 7,762 | 35.0 | 704 | Held |
| `cold-crowd` | 8 of 8 | 11,216 | 4.2 | 704 | Held |
| `long-siege` | 6 of 6 | 2,410 | 28.8 | 548 | Held |
| `one-answer-crowd` | 1 of 1 | 100,002 | 62.4 | 610 | Held. The largest check took 915 bytes. By the clock 3 checks passed 1 ms, as did 2 laps of the control |
| `long-answers` | 6 of 6 | 812 | 0.6 | 681 | Held |
| `lost-server` | 30 of 30 | 2,174 | 9.2 | 509 | Held |
| `7b-checks` | 4 of 4 | 404 | 3.7 | 493 | Held. The largest check took 2,833 bytes, and the slowest 393 µs by the clock. Its answers have only 36 tokens |
| `hostile-defence` | 100 of 100 | 2,128 | 24.4 | 493 | Held |
| `surge-faults` | 360 of 360 | 12,390 | 28.6 | 703 | Held |
| `siege`, `siege-capped`, `siege-lost` | No right one fell | 60,000 or more | | 704 | **Failed** `finality`. The last also failed on clock readings |
| `peak-faults` | 6,400 of 6,400 | 252,927 | 179 | 704 | **Failed:** 471 timeouts of honest watchers, and a freeze of 16.2 s |
| `every-fault` | 120 of 150 | 678 | | 704 | **Failed:** it had not ended by its limit |
| `flood` | 320 of 320 | 462,259 | 1.9 | 704 | **Failed:** receipts stood at 12,494 for over two minutes, and 18,300 purchases were not delivered. That is not traced. It also had the sieges' fault, slow clock readings, and a mistake of `deadlines`, which overlooked a gap in a challenger's feed |
| `overload` | 300 of 300 | 10,994 | 6.2 | 704 | **Failed:** the sieges' fault, and a freeze of 5.8 s where 5 are allowed |
| `failover` | | | | 702 | **Failed** on clock readings alone: a p99.99 of 1,025 µs |

**The sieges found a fault in the rules.** An answer past its window stayed pending after its last challenger was out, for 107 ms of log time in the case that was traced. The rules waited for every deferred task,
so that no volunteer's game would be open on a final answer. But most tasks only clear stances away. The answer is now final at once, and a read takes a volunteer's verdict from the task that is releasing it.
That task is at the top of the stack, unless a whole later contest has been played before it has finished. A volunteer of the earlier one then has no verdict for a few ticks.
To store the verdict in the dispute's row would have changed a format. The check was not loosened. No siege has been run since the fix.

**`peak-faults` and `every-fault` are not traced to the code, and were not run again.** Both were starved. In the second, a replica's status took 12 to 62 ms to answer, where it takes 2, and log time gained 32 s in 120.
In the first, 50 watchers in one process got 96 s of processor time in 249 s, and made 72,039 replays. One move that was traced had 29 s of log time, and was sent after 79 s of real time.
That process also checks ordinary answers and plays for its backups. Whether it did so while clocked moves waited is not known.
