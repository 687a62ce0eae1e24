# The overload runs that failed one time in a thousand

Current.

**A flow that has been idle is owed no back service, and after each tick a little of what has waited 2 s goes first.** Both are changes to the intake. No limit of the simulator changed.
Later, **the guarantee came to [count each answer of a challenge of many in full](#the-flood-with-thirty-connections).**

## The problem

`tollgate sim --kind overload` [failed about one run in a thousand](overload.md#what-is-left), always with sixteen flooders on one core that is 200 times too slow.
There the guarantees alone fill the core. One scenario in fifty is like that, and running only those made failures common: 3 in 75. A log of every batch that left a queue showed two causes.

**Log time froze (seeds 110291 and 3023).** Each flow was served twice in one tick. A flow that is backlogged while a tick passes is still owed the rest of that tick, so service is
counted from up to a tick ago. But an account that had just been opened got the same, for a tick in which it had nothing waiting. Flooders' challenges come and go, so they kept getting it. In
3023 one tick took 6.7 s. A new account now starts at the present log time. The guaranteed rate is unchanged, since that is owed only to a party that has something waiting.

**A batch went unanswered for 8 s (seeds 860 and 3011).** Its owner had just been served a full batch of picks, which pays for a second of log time. Until that had passed its other batches did not hold the
clock, and those that did took the whole core. Log time ran at an eighth of real time. So the wait was bounded in log time, and not in real time, which is what a sender sees.

| Option | Verdict |
|---|---|
| Refuse the batch as busy | A bonded party is promised that none is refused for want of room (*reasoned*) |
| Let whatever is overdue hold the clock | Each further connection would buy a party more of the clock (*reasoned*) |
| A fixed share for work beyond the guarantee | Slows the clock by that share in every flood (*reasoned*) |
| **After each tick, the oldest overdue batches go first, up to one party's guarantee** | Chosen. It costs nothing unless a batch has waited 2 s. It was meant to cost the clock as much as one more bonded party, but [can cost more](#what-is-left) |

## Measured

With both changes, all six seeds that had failed on some build pass, and so do the 154 hardest scenarios among the first 8,000 seeds. In 110291 the longest freeze fell from 9.0 s to 4.4.
The client changed between those builds too, and any change reshuffles a run. So each cause also has a unit test that fails without its fix.

## The flood with thirty connections

One run each with `--judge-cores 1`, side by side on eight cores each. All passed, and none had a needless election.

| Workload | Longest freeze, s | Before, s |
|---|--:|---|
| `flood-transfer.json` | 2.3 | 2.2 to 2.9 |
| `flood-transfers.json` | 2.5 | 2.3 to 3.3 |
| `flood.json` | 2.9 | |
| `flood.json --mob-connections 30` | **8.3** | 2.7 to 4.1 |

**The last missed its goal of 5 s,** and its verdicts' p99 was 101 s, against 8 to 30. It was run again with switches, side by side on six cores each and on a busy host:

| Switched off | Longest freeze, s | Run time, s |
|---|--:|--:|
| Nothing | 9.8 | 167 |
| Both changes above, the [short pipeline, and reads and commits riding on entries](reads-and-the-pipeline.md) | 10.3 | 191 |
| The turn for overdue batches | 9.4 | 165, and too many slow readings of checks |
| The short pipeline and its spacing | 10.2 | Missed the limit of 240 |
| Those two | 11.5 | 218 |

So these changes were not the main cause.

### The cause

A challenge of many answers costs a quarter of an act for each, and the guarantee was counted in that cost. The leader was made to print what it proposed. It put about
90,000 challenges into each second of log time, where thirty owners had been owed 30,000, and the core did about 20,000 acts a second. Four builds ran side by side on a busy host:

| Where an answer counts in full | Log time gained in 2 s of the flood, ms |
|---|---|
| Nowhere | 200 to 400 |
| In the pipeline and the leader's fair queue | 80 to 280 |
| **In the guarantee** | 240 to 760 |
| In both | 320 to 680 |

So the guarantee now uses a batch's *full cost*. Credit, shares and the pipeline still count a quarter. A storm on a judge that keeps up is therefore sent as before (*reasoned*: it was not timed again).

### After the fix

On a quiet machine, four at a time on eight cores each. Every run kept every promise, and so did 100 of `sim --kind overload`.

| Workload | Build | Longest freeze, s | Verdict p99, s | Receipt p50, s | Run time, s |
|---|---|--:|--:|--:|--:|
| Thirty connections | `65b0883` | 4.6 | 29 | 0.2 | 188 |
| | The fix, beside that | 4.6 | 49 | 2.9 | 169 |
| | With the pipeline counting in full too | 5.7 | 108 | 2.6 | 183 |
| | With no turn for overdue batches | 4.4 | 16 | 2.8 | 138 |
| | The fix, two later runs | **6.4, 5.7** | 20, 19 | 3.3, 3.2 | 147, 150 |
| `flood-transfer.json` | The fix | 3.2 | 3.3 | 3.1 | 92 |
| `flood-transfers.json` | The fix | 2.7 | 2.5 | 3.3 | 89 |

### What is left

Both have [since been traced](paid-time-is-kept.md). The first had another cause than is guessed here, and is fixed.

- **Two runs of three still miss the goal of 5 s.** Two things let more than the guarantee through (both *reasoned*). The turn for overdue batches takes at least one whole batch after each tick, and in the
  leader's queue it is measured in weight and not in cost, so it can be worth ten parties and more. It should pay for log time as they do. And no batch pays for more than a quarter of a response window,
  which here is 500 ms for 600 challenges. That cap stays, because a watcher that comes back may have only one response window to challenge in.
- **Receipts in a flood take about 3 s at the median, and 15 to 25 s at p99.** At `65b0883` with thirty connections they took 0.2 and 4.0. None of the switches above changes that, and it is not traced.
