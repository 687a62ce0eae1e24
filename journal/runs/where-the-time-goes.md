# Where the time goes

**Current.** One table is added after each big change. The report of `tollgate load` has the phases, and [`time_spent.py`](../../testing/bench/time_spent.py) samples every process's kernel stack 997 times a second, and each replica's threads every 20 ms.

## The question for separate machines

On one machine, fifty watchers share one process, one replay of each answer and one connection. Unshared, their checks alone were calculated to need 625 processor-seconds, so 32 cores cannot show the whole storm. With a machine for each watcher, which machines bind: the leader, the cheater, or the slowest watcher?

## The storm on 60 machines, at `8e4de60a`

`storm.json` at its full size on a fresh seed: 8,000 lies, 50 watchers, 400 servers, 30,000 users and two million pending answers, with `--watcher-shares 50 --server-shares 2 --cache-mib 4000`. Each replica had two cores of four, the cheater eight, and each watcher two. They were virtual EPYC machines about 3 ms apart, there and back. The build had no link-time optimisation. The target's 4,000 servers and 2,300 purchases a second were not part of it.

**This is one run,** with the profiler on. A second never began, since its judge was not founded. Every lie fell, and the driver found no broken promise; no history was checked.

| | Half | 90% | Last | Why the last was last |
|---|--:|--:|--:|---|
| **Seconds from the first challenge falling due** | | | | |
| Watchers have found all 8,000 lies | -14.85 | -14.70 | -5.95 | A slower machine. The hosts of the last two took 38% and 51% of their time in the storm. The last lie was sold at -15 |
| Watchers have had all their challenges answered | 1.19 | 1.24 | 1.29 | Waiting for the judge, which served all fifty by turns |
| The cheater has had its last move answered | | | 2.08 | Waiting for the judge |
| Answers are overturned | 1.52 | 1.93 | 2.12 | The same. **The p99 is 2.10 s, and the limit 0.33** |
| Watchers have heard their last verdict | 2.13 | 2.14 | 2.15 | All wait for the same last game |
| **Single requests, ms** | **Typical** | | **Slowest 1%** | |
| A batch of challenges, there and back | 112 | 178 | 356 | |
| A batch of moves | 34 | 51 | 95 | |
| A receipt, in the whole run | 23 | | 131 | |
| A receipt in the storm | 51 | | 176 | |
| **Shares of their cores until 90% of the verdicts** | **Computing** | **Sending, files, other kernel** | **Idle** | **Waiting for what** |
| The leader, 2.9 processor-seconds | 59% | 5%, 3%, 9% | 24% | Some thread was on the disk in 46% of polls, and threads queued for a core in 49% |
| Two followers on quiet hosts, 2.4 and 2.8 | 51 and 58% | 3 to 5%, 2 to 3%, 7% | 37 and 27% | The disk in 27 and 32%; a core in 40 and 36% |
| Two on hosts that took 20 and 50%, 3.0 and 2.2 | 59 and 38% | 3 to 6%, 3%, 9 to 13% | 23 and 43%, with what the host took | The disk in 63 and 76%; a core in 57 and 75% |
| The cheater, 4.5 | 23% | 1%, 0%, 5% | 71% | The judge had a batch of its moves for 98% of the time |
| The watchers, 64 in all | 29% | 1%, 0%, 3% | 67% | The same, for 92% of the median one's time |

The long tail is short: 0.19 s of 2.12. The parties mostly wait, and they wait for a judge that is busy. So the judge must be given less to do.

- **The rules' one thread** took 1.0 to 1.2 s of the 1.93 at each replica but the most starved.
- **Taking the challenges in** lasted until 1.2 s, while games were already being played.
- **Parties' connections** took 0.6 to 0.9 s at those replicas, more than Raft's 0.3 to 0.7. One shared connection hides that.
- **Each watcher computed for 1.3 s,** though it leads only a fiftieth of the games. That is five times the work of all the parties on one machine, and would bind next, at 0.65 s on two cores.
- **Only 376,054 of the 400,000 games opened,** since answers fell before the last challenges came. The benchmarks fail such a run.

The checks cost 1,231 processor-seconds with those of ordinary trade, twice the guess. They are off the storm's clock. A watcher found a lie 0.06 s after its sale at the median, and 5.9 s after at p99.

### The limit

Every lie keeps its own game, so the counts are fixed: 400,000 challenges, 41,000 moves of 17 MB and 8,000 proofs of 8 MB. These are calculated from figures that were measured apart.

| Resource | Least work | Time |
|---|---|--:|
| The cheater's 8 cores | About 45% of the 5.7 s that both sides take to play the games one at a time: 2.6 s | 0.33 s |
| The leader's 2 cores | The rules in flat memory, 0.12 s; 28 MB hashed once, and sent to four peers and to the parties at about 1 GB/s, 0.17 s | 0.15 s |
| The chain of one game | Nine commits, each of two round trips and a flush | 0.06 s |
| A disk | 28 MB | 0.03 s |

They overlap, so the limit is the cheater's 0.33 s, with today's game code. The run took 6.4 times that.

## The storm on one machine, at `b69dcee2`

That is after bundles, lines and passive backups. `storm-brief` on a quiet 32-core EPYC with no IFMA, with `--untimed`. The watchers share a process. By turns, the p99 was 1.60, 1.42 and 1.39 s at `89623a48`, and 1.17, 1.01 and 1.10 s here. The table is of a fourth run, with the profiler on.

| | Half | 90% | 99% | Last |
|---|--:|--:|--:|--:|
| Answers are overturned, s. **The limit is 0.3** | 0.87 | 1.08 | 1.15 | 1.21 |
| Challenges are in, s | | | | 0.66 |
| A batch of challenges, ms | 45 | 68 | 86 | 96 |
| A batch of moves, ms | 24 | 41 | 57 | 69 |

| Until 90% of the verdicts | Processor-seconds | Computing | Sending, files, other kernel | Idle | Waiting for what |
|---|--:|--:|--:|--:|---|
| The busiest replica | 1.65 | 57% | 7%, 2%, 11% | 24% | A core in 53% of polls, the disk in 10% |
| The other four | 1.28 to 1.42 | 45 to 51% | 2 to 3%, 3%, 8 to 12% | 34 to 41% | A core in 14 to 39%, the disk in 8 to 20% |
| The watchers, on 22 cores | 6.9 | 25% | 0%, 0%, 4% | 71% | The judge, for 99% of the time |
| The cheater, on the same | 4.4 | 15% | 0%, 0%, 3% | 82% | The judge, for 98% |

The last were last because they waited for the judge. Each replica's rules took 0.62 to 0.69 s of the 1.08, so that thread was to be given less to do.

## The storm on one machine, with duels

That is `509c524c`, which halves the rules' thread with [a short form for disputes](../decisions/duels.md). These are [three runs](../decisions/parties-in-a-storm.md#what-binds-the-storm) of a smaller market than above: 100 servers, and the 8,000 lies bought in 6 s. So the two tables were not taken by turns. **No run had the whole profile,** and the shares of sending, disk and waiting are not known for this build.

| | `b69dcee2` | With duels | The limit |
|---|--:|--:|--:|
| 99% of the answers are overturned, s | 1.01 to 1.17 | 0.96 to 1.00 | 0.3 |
| The same with the parties' later changes, s | | 0.86 to 0.93 | |
| The last challenge is in, s | 0.66 | 0.31 to 0.41 | |
| The typical batch of moves, ms | 24 | 17 | |
| The five replicas, processor-seconds | About 7, until 90% | 6.0, until the last | |
| The rules' thread in a replay on a crowded machine, ms | 636 to 765 | 312 to 354 | |
| That thread in a replica, ms | 620 to 690 | About 320, calculated by that ratio | 116 |

The rules' thread lost about 0.3 s, and the storm only 0.1. So that thread no longer binds alone. The replicas are evenly busy from the start to the last verdict, and pass 70,000 moves and proofs a second however many are in flight. By the calculated figure, three quarters of a replica's time is now outside the rules: in checking, storing and sending each move. [What is left within them](../decisions/duels.md#what-stands-in-the-way) is flat.

`storm-many-cheaters`, `storm-stalling` and the storm with its backlog of two million were not timed with duels on one machine.

## The storm on one machine, at `c24a59b0`

`storm-brief` on a 32-core EPYC with no IFMA, in the shipped build and with `--untimed`, three times by turns. The host was contended in the third round: the machine's cores waited for it for over 600 s on each side, and for 1 to 33 s in the others. Every storm opened its 400,000 games and kept every promise.

| | `89623a48` | `c24a59b0` |
|---|---|---|
| Verdict p99, s. **The goal is 0.43, and the limit 0.3** | 1.38, 1.35, 4.85 | 1.00, 1.01, 2.83 |
| Verdict p50, s | 1.02, 1.01, 3.14 | 0.65, 0.66, 2.08 |
| A receipt in the storm, p99, ms | 71, 80, 203 | **130, 132**, 120 |
| The busiest replica over the whole run, processor-seconds | 27, 28, 34 | 33, 33, 33 |

The next tables are of a fourth run, with the profiler on. The host took up to 4% of it.

| | Half | 90% | 99% | Last |
|---|--:|--:|--:|--:|
| Answers are overturned, s | 0.74 | 1.07 | 1.10 | 1.12 |
| Challenges are in, s | | | | 0.55 |
| A batch of challenges, ms | 32 | 52 | 70 | 76 |
| A batch of moves, ms | 26 | 48 | 145 | 149 |

| Until 90% of the verdicts | Processor-seconds | Computing | Sending, files, other kernel | Idle | Waiting for what |
|---|--:|--:|--:|--:|---|
| The busiest replica | 1.65 | 56% | 8%, 4%, 9% | 23% | A core in 69% of polls, the disk in 25% |
| The other four | 1.20 to 1.26 | 41 to 42% | 2 to 4%, 5%, 7 to 8% | 41 to 44% | A core in 29 to 42%, the disk in 25 to 33% |
| The watchers, on 22 cores | 7.4 | 27% | 0%, 0%, 4% | 69% | The judge, for 99% of the time |
| The cheater, on the same | 4.9 | 17% | 0%, 0%, 3% | 79% | The judge, for 98% |

The last were last because they waited for the judge. Its rules now take 0.38 s, where they took 0.63 at `b69dcee2`. But the busiest replica's total is what it was: consensus has 0.47 s, the checks 0.30 and the parties' connections 0.29.

**Receipts in the storm were slower than in the release.** That was [traced later](../decisions/checkpoint-after-a-storm.md). Their p99 was 51 to 76 ms at `b69dcee2`. The slowest batches of moves went from 69 ms to 149 while the typical one stayed, which suggests one stall of about 0.1 s. The default arity has changed since, so a storm has more bytes; that is a guess at the cause.

## The second question for separate machines

Disputes now have a short form, and one machine takes the challenges in by 0.33 s. On the same 60 machines as before, do all 400,000 games open, and does the judge still bind?

## The storm on 60 machines, at `c24a59b0`

The machines, flags and build settings are those of the first table, on fresh seeds. There were two runs, and every lie fell in both. The driver found no broken promise; no history was checked.

| | Verdict p50 and p99, s | Games | Receipt p99 in the storm, ms | Largest replica, MiB |
|---|--:|--:|--:|--:|
| Two million pending answers, with the profiler on | 0.88; **1.20** | 399,985 | 131 | 727 |
| No backlog, and no profiler | 1.11; **1.56** | 400,000 | 99 | 358 |

The second should have been the quicker. Its batches of moves were (24 ms at the median), so some party was slow. That was not traced, and hosts took up to 61% of a machine in the first run. The rest is of the first run.

| | Half | 90% | Last | Why the last was last |
|---|--:|--:|--:|---|
| **Seconds from the first challenge falling due** | | | | |
| Watchers have found all 8,000 lies | -14.93 | -14.88 | -6.71 | One watcher fell behind the sales. It was also the last to hear a verdict |
| Watchers have had all their challenges answered | 0.39 | 0.44 | 0.55 | Waiting for the judge |
| The cheater has had its last move answered | | | 1.32 | Waiting for the judge |
| Answers are overturned | 0.88 | 1.14 | 1.37 | **The p99 is 1.20 s, and the limit 0.33** |
| Watchers have heard their last verdict | 1.38 | 1.39 | 1.39 | All wait for the same last game |
| **Single requests, ms** | **Typical** | | **Slowest 1%** | |
| A batch of challenges | 41 | 54 | 73 | |
| A batch of moves | 34 | 47 | 83 | |
| A receipt, in the whole run | 15 | | 59 | |
| **Shares of their cores until 90% of the verdicts** | **Computing** | **Sending, files, other kernel** | **Idle** | **Waiting for what** |
| The replicas, 1.2 to 1.6 processor-seconds each | 37 to 54% | 2 to 5%, 3 to 5%, 6 to 10% | 29 to 48% | The disk in 16 to 71% of polls, and a core in 31 to 69% |
| The cheater, 3.8 | 33% | 0%, 0%, 8% | 58% | The judge had a batch of its moves for 98% of the time |
| The watchers, 38 in all | 28% | 1%, 0%, 4% | 67% | The same, for 83% of the median one's time |

The run took 3.6 times the limit, where the first took 6.4. No one thread binds now: the rules took 0.3 to 0.6 s, Raft 0.2 to 0.4, parties' connections up to 0.35 and checks 0.2. The replicas are a third idle, and the parties over half, so what is left is mostly coordination: a game's commits follow one another, and each waits about 34 ms behind other games' moves.

## The fleet on 149 machines, at `5ba89c25`

[One run](proof-at-scale.md#the-fleet-at-5ba89c25) of the whole target: 2,300 real purchases a second, 4,000 servers, 200 watchers that share nothing, and the storm, in which the leader and a follower were killed. Machines had eight cores, and a replica two of them.

| | Half | 90% | Last | Why the last was last |
|---|--:|--:|--:|---|
| **Seconds from the challenges falling due** | | | | |
| Watchers have found their last lie | 47.5 | 49.4 | 51.1 | They were behind with their checks, and went on until the last lie fell |
| Watchers have had their last challenge answered | 47.8 | 49.6 | 51.2 | The same |
| The 40 cheaters have had their last move answered | 44.8 | 46.2 | 48.6 | Waiting for the judge and the challengers |
| Answers are overturned | 34.3 | 45.0 | 51.2 | **The p99 is 48.6 s, and the limit about 0.7** |
| Watchers have heard their last verdict | 51.3 | 54.0 | 55.0 | Their feeds were up to 4 s behind |
| **Single requests, ms** | **Typical** | | **Slowest 1%** | |
| A receipt before the storm. **The limit is about 8** | 60 | 144 | 428 | |
| A whole purchase then | 261 | 828 | 2,274 | |
| A receipt in the storm | 597 | | 12,581 | |
| A batch of challenges | 308 | 774 | 2,286 | |
| A batch of moves | 180 | 794 | 2,328 | |

The limits are calculated. A receipt needs three round trips of 2 ms and two flushes. The storm's is the 0.33 s [above](#the-limit), and 0.35 s that an election took. It was not counted again for these longer answers, so it is too low.

| Shares of their cores | Computing | Sending, files, other kernel | Idle, or taken | Waiting for what |
|---|--:|--:|--:|---|
| **In the 8 s before the storm** | | | | |
| The leader | 46% | 5%, 5%, 8% | 36% | A core in 59% of polls, the disk in 26% |
| The followers | 51 to 56% | 6 to 8%, 8 to 10%, 8 to 10% | 20 to 24% | A core in 76 to 95%, the disk in 17 to 38% |
| **In the storm's first 25 s** | | | | |
| The three replicas that lived | 53 to 57% | 7%, 4 to 6%, 9 to 11% | 19 to 26% | A core in 74 to 90%, the disk in 13 to 22% |
| **Until 90% of the verdicts** | | | | |
| The watchers' 67 machines | 27% | 4% in all | 68% | The judge. They had been full while the lies were sold |
| The cheaters' 10 | 2% | 3% | 94% | The judge had a batch of the median one's moves for 58% of the time |
| The small servers' 44 | 32% | 10% | 58% | Orders |
| The big servers' 10 | 30% | 4% | 66% | Orders |
| The gateways' and users' 12 | 17% | 10% | 74% | The judge's reads, at 3.5 s each |

The replicas' rows are from the profiler, and the others from each machine's own counters. A replica's "idle" includes what the tunnels and the host took, so its waits for a core say more.
Measured from outside, the median machine was 66% busy at 200 s and 63% at 320 s. The busiest were watchers', at 95 to 100%.

The tail is short: 6 s of 51. The parties wait, and the replicas are short of cores even before the storm. So the judge must be given less to do.

**What stands in the way.** The threads that serve parties took 35 to 43% of a replica's time in the storm, and the rules a tenth. They sent watchers 9.8 million assertions, where four listeners for each would need 0.25 million: [a dispute that stands still goes to every watcher](proof-at-scale.md#what-binds).
With four cores for a replica, the verdicts' p99 was 12 s and the receipts' 83 ms.

## The storm on one machine, at `5ba89c25`

That is with [the checkpoint after the storm](../decisions/checkpoint-after-a-storm.md). It is one run of `storm-brief` in the shipped build, with `--untimed` and the profiler, on a 32-core EPYC whose host took none of it. All 400,000 games opened, and there was no violation. [The runs by turns](storms-by-turns.md) had no profiler.

| | Half | 90% | 99% | Last |
|---|--:|--:|--:|--:|
| Answers are overturned, s. **The limit is 0.3,** as [counted above](#the-limit) | 0.64 | 0.82 | 0.85 | 0.86 |
| Challenges are in, s | | | | 0.53 |
| A batch of challenges, ms | 31 | 43 | 48 | 58 |
| A batch of moves, ms | 19 | 38 | 50 | 59 |
| A receipt in the storm, ms | 29 | 46 | 58 | 67 |

| Until 90% of the verdicts | Processor-seconds | Computing | Sending, files, other kernel | Idle | Waiting for what |
|---|--:|--:|--:|--:|---|
| The busiest replica | 1.34 | 61% | 8%, 3%, 9% | 18% | A core in 68% of polls, the disk in 22% |
| The other four | 0.85 to 1.01 | 39 to 45% | 3 to 5%, 3 to 4%, 7 to 8% | 38 to 48% | A core in 22 to 32%, the disk in 16 to 22% |
| The watchers, on 22 cores | 6.9 | 33% | 0%, 0%, 4% | 62% | The judge had a batch of theirs for 99% of the time |
| The cheater, on the same | 4.5 | 21% | 0%, 0%, 3% | 75% | The same, for 97% |

The tail is 0.04 s, and the last were last because they waited for the judge. The run took 2.8 times the limit.

### What stands in the way of 0.43 s

Two things do, and each would be enough.

- **The busiest replica's 1.34 processor-seconds take 0.67 s of its two cores.** Consensus has 0.40, the rules 0.33, the checks 0.27 and the parties' connections 0.26. The goal allows 0.86 in all, with no moment idle. No one part is large enough to give that.
- **The parties' 11.3 processor-seconds take 0.51 s of their 22 cores.** The games alone were measured at 5.7.
