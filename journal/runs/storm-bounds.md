# What bounds the storm

Unless it says otherwise, a figure here is one run of `storm.json` without its backlog, on an otherwise idle 32-core AMD
EPYC (AVX2). Repeated runs are in [benchmarks](benchmarks.md). This is the first pass, and the code has
moved on: see [the second](storm-second-pass.md).

## At 400,000 games: the leader

There were three suspects: the challengers' bookkeeping, which is one task; challenges crowding out the first rounds; and
cache misses in the rules. Sampling every process five times a second cleared the first two.

| During the 1.85 s | Cores in use | Of |
|---|---|---|
| The server | 3 to 6 | 22, shared |
| The watchers | 4 to 6 | |
| The leader | 1.5 to 1.8, from first to last | 2 |

The leader is busy throughout, so no order of the same work can finish much sooner. The parties' own computation takes
0.28 s. The leader's 3 s of processor time have no one cause. By a profile, about a quarter is some 10,000 signatures, a
quarter the rules, and the rest moving 40 MB into its log and out to four peers. The server's batches are nearly full.
Only fewer bytes, or work moved off the leader, can bring the time near its floor.

## What was tried

**One timer for each answer.** A follower used to go through a timer and a heap each time that it was put off. Now the
answer has the alarm, and a game enters the outbox only to move. **No gain in time:** 1.87 s before, 1.84 and 1.87 s
after. The watchers' processor time was 8.6 s before, and 7.8 and 8.7 s after, the last under a profiler.

**Followers hear demands.** They could not tell a slow server from a dead leader, so a round of over a second drew 49
picks. The `games` topic now has `Demanded`, and a follower stays put while the server owes the next move. This costs one
small event a round. It changes nothing at this size, and is for storms whose rounds are slow.

**A game in 16 bytes, not 56.** Its bond and fees are kept once for each version of the terms, and its work is its
spot's. The two indexes of a dispute are made again when it is loaded, so a saved game is 21 bytes, not 63. The rules
alone, the best of three alternating runs on a busy machine:

| | Challenge | Dissection | Pick | Step proof |
|---|---|---|---|---|
| Before | 0.42 us | 6.6 us | 0.42 us | 12.4 us |
| After | 0.24 us | 4.2 us | 0.36 us | 10.8 us |

That is about 0.1 s of the leader's 3, and **it does not show in the verdict time**: 1.94, 2.02 and 2.26 s for the
baseline, against 1.92, 2.01 and 2.07 s, alternating, with the judge's own changes of the same hours included. A replica's
peak went from 270-278 MiB to 244-252. I had expected more, in the belief that the rules were the limit. They are in a
storm in which every follower picks, which this no longer is.

Three more pairs gave 1.52, 1.65 and 1.72 s against 1.40, 1.64 and 1.66. The new build won five pairs of six, by less than
the runs differ among themselves.

## Arity

| At most this many segments | Verdict p99, three runs | Log |
|---|---|---|
| 2 | 3.16, 3.18, 3.31 s | 36 MB |
| 8 | 1.61, 1.69, 1.72 s | 37 MB |
| 16 | 1.73, 1.78, 1.78 s | 41 MB |
| **32** | 1.40, 1.64, 1.66 s | 50 MB |

The arities did not take turns. One early run of each had 8 and 16 ahead of 32 by 8%, and that did not repeat. Bisection
takes twice as long and saves few bytes, since every round has a cost of its own. From 8 up there is no difference to be
seen, so 32 stays: it has the fewest rounds, and so the fewest round trips and chances to stall.

## At 4 million games: replays

A gibibyte holds about 8,000 traces. So nine in ten of 80,000 answers are replayed on both sides, and the floor is no
longer ten times 0.28 s but ten times 1.9 s. Before games were made smaller, the storm took 28.4 s, with the parties
using 21 of their 22 cores, and the server replaying 87,000 times. A replica reached 1,682 MiB, and receipt p99 was 815 ms.

**The changes above saved memory at this size, and no time.** One run after them took 35.5 s, with 1,435 MiB, and failed on a
check of 7.4 ms. One pair on a shared Xeon gave 41.1 s and 2,121 MiB for the baseline, and 45.6 s and 1,611 MiB after. Single
runs cannot say whether it has become slower; that is open.

When the judge is the slower side, it gets worse. On a machine that other work held at a load of 50 or more, the server
replayed 287,000 times, and the storm took 42 s. The likely cause: it runs ahead through the first rounds, the outbox
sends by deadline, and so each trace has been pushed out by the time that its game comes round again.

**Since then the replays have gone.** A trace is 41 KB, and not the 130 KB that the first sentence implies. A party's cache is now
a sixteenth of its machine's memory, which here holds them all. Where it does not, traces are [shed](../decisions/traces.md#shedding) and not
dropped, and [few games are in play at a time](../decisions/players-and-dockets.md#the-order-of-work), so each is made again at most once a side.
Single runs on a busy host, with the last answers still being sold as the storm began:

| Cache a side | Verdict p99 | The server's replays, whole or in part | Its processor time, and the watchers' |
|---|---|---|---|
| 7.8 GiB, the default there | 26.8 s | 0 | 148 and 126 s |
| 1 GiB | 31.6 s | 68,757 | 226 and 197 s |

The small storm took 1.8 to 2.4 s there, so that is still about 14 times as long. By elimination it is now the judge in both: the parties had few
moves waiting that they were free to make. It took dissections at some 25,000 a second in the small storm and 20,000 in the large,
and hardly any in the large one's first 2.7 s, while the challenges came in.

## Only reasoned about

| Option | Why not, or not yet |
|---|---|
| Challenge a few thousand answers at a time, and more as they settle | It would bound the judge's memory and end the thrashing. But a server that stalls could then keep other answers from being challenged, and a storm is by definition all at once |
| Evict the newest trace and not the oldest | With four times as many games as traces, it saves at most a quarter of the replays |
| Let followers sit out more of their deadline, which is minutes in a storm | That time is for redoing their work after a crash |
| Check signatures at the followers, or many at once | The next thing to try: four replicas check none. Checking in batches must accept exactly the same signatures. The first was [built and taken out](storm-second-pass.md#moves-by-way-of-followers-built-and-taken-out) |

A judge with a dissection for each game [was built later](../decisions/shared-dissections.md).
