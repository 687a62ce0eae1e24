# The overload runs that failed one time in a thousand

**A flow that has been idle is owed no back service, and after each tick a little of what has waited 2 s goes first.** Both are changes to the intake. No limit of the simulator changed.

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
| **After each tick, the oldest overdue batches go first, up to one party's guarantee** | Chosen. It costs the clock as much as one more bonded party, and nothing unless a batch has waited 2 s |

## Measured

With both changes, all six seeds that had failed on some build pass, and so do the 154 hardest scenarios among the first 8,000 seeds. In 110291 the longest freeze fell from 9.0 s to 4.4.
The client changed between those builds too, and any change reshuffles a run. So each cause also has a unit test that fails without its fix.

## The flood workloads, and a freeze that is not explained

One run each with `--judge-cores 1`, side by side on eight cores each. All passed, and none had a needless election.

| Workload | Longest freeze, s | Before, s |
|---|--:|---|
| `flood-transfer.json` | 2.3 | 2.2 to 2.9 |
| `flood-transfers.json` | 2.5 | 2.3 to 3.3 |
| `flood.json` | 2.9 | |
| `flood.json --mob-connections 30` | **8.3** | 2.7 to 4.1 |

**The last misses its goal of 5 s,** and its verdicts' p99 was 101 s, against 8 to 30. It was run again with switches, side by side on six cores each and on a busy host:

| Switched off | Longest freeze, s | Run time, s |
|---|--:|--:|
| Nothing | 9.8 | 167 |
| Both changes above, the [short pipeline, and reads and commits riding on entries](reads-and-the-pipeline.md) | 10.3 | 191 |
| The turn for overdue batches | 9.4 | 165, and too many slow readings of checks |
| The short pipeline and its spacing | 10.2 | Missed the limit of 240 |
| Those two | 11.5 | 218 |

So these changes are not the cause. It was not traced, and the earlier build was not run on that machine. One suspect, only *reasoned*: a challenge of many answers
counts each as a quarter of an act, so thirty owners are now guaranteed four times as many challenges in a second of log time.
