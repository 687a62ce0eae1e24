# What closing the holes costs a storm

Between `81b9cd0` and `51c687e` came overflow checks, a [work meter](../decisions/work-meter.md) with a clock reading for each check, a control loop,
credit and fair queues, connections that take turns, sequence numbers, a new scheduler for the parties, and one more read for each purchase.

**The storm is slower, and most of that has not been won back.** Verdict p99 of `storm.json` went from 1.26 and 1.38 s to 1.52 and 1.86 s.
Without the backlog it went from 1.02 and 1.07 s to 1.33 and 1.49 s. The goal of 3 s is met. That of 50 ms for receipts in the storm was
missed in both runs, and in one of the old build's two.

Each table is of release builds that took turns on a 32-core virtual AMD EPYC with no other work, a fresh machine each time. Every run is here,
and none broke a promise. Compare only within a table: `81b9cd0` alone is a tenth slower in the first than in the second. Its full storm
is also slower here than the 1.0 s of the [benchmarks](benchmarks.md), which are of an earlier commit on another machine.

## Later: `81b9cd0` and `b3ad081`

That build also has the last fixes to the intake, and declared speed, refunds and standbys. The full `storm.json`, with a fresh seed for each run:

| Build | Verdict p99, s | Refund p99, s | Receipt p99 in the storm, ms | Purchase p99, ms | Judge, CPU s | Replica, MiB | Parties, CPU s |
|---|---|---|---|---|---|---|---|
| old | 1.29, 1.13, 0.97 | | 51, 40, 34 | 43, 37, 29 | 45, 44, 42 | 429, 436, 431 | 227, 216, 212 |
| new | 1.67, 1.58, 1.49 | 1.49, 1.37, 1.30 | 49, 46, 52 | 51, 49, 47 | 61, 59, 57 | 452, 468, 460 | 222, 218, 210 |

The median verdict p99 is 40% longer. The host was busy during the old build's first run.

## With the holes closed: `81b9cd0` and `51c687e`

*Short* is the whole storm with no backlog, 10 s after the start. The market is 30 s at 2,300 purchases a second, with no backlog.

| Workload | Build | Seed | Verdict p50 / p99 / max, s | Receipt p99 in the storm, ms | Receipt p99, ms | Purchase p99, ms | Judge, CPU s | Replica, MiB | Parties, CPU s |
|---|---|---|---|---|---|---|---|---|---|
| `storm.json` | old | 436042 | 0.91 / 1.26 / 1.28 | 47.2 | 27.6 | 37.8 | 42.9 | 432 | 219 |
| | old | 693767 | 0.95 / 1.38 / 1.39 | 52.2 | 29.5 | 37.6 | 46.1 | 435 | 222 |
| | new | 346187 | 1.11 / 1.86 / 1.88 | 54.6 | 34.9 | 57.2 | 70.6 | 445 | 231 |
| | new | 658376 | 0.96 / 1.52 / 1.53 | 53.5 | 26.8 | 44.5 | 61.0 | 443 | 224 |
| Short | old | 300411 | 0.77 / 1.07 / 1.09 | 37.7 | 34.6 | 47.2 | 9.4 | 265 | 116 |
| | old | 874977 | 0.71 / 1.02 / 1.03 | 37.5 | 33.5 | 44.6 | 8.8 | 259 | 112 |
| | new | 332040 | 0.88 / 1.33 / 1.35 | 43.8 | 34.9 | 55.1 | 11.5 | 291 | 108 |
| | new | 4629 | 0.90 / 1.49 / 1.51 | 42.8 | 37.2 | 58.2 | 12.0 | 285 | 112 |
| Market | old | 685062 | | | 15.2 | 39.4 | 30.6 | 323 | 366 |
| | new | 62319 | | | 16.1 | 48.3 | 35.4 | 379 | 345 |

The slowest readings of a check in the new build's full runs were 891 us and 1,717 us. The second run had three over 1 ms, in 15.5 million.

## At first: `81b9cd0` and `05b6c54`, short

| Build | Seed | Verdict p50 / p99 / max, s | Receipt p99 in the storm, ms | Receipt p99, ms | Purchase p99, ms | Judge, CPU s | Replica, MiB | Parties, CPU s |
|---|---|---|---|---|---|---|---|---|
| old, on a busy host | 218646 | 0.86 / 1.11 / 1.12 | 43.7 | 39.3 | 67.5 | 9.0 | 264 | 126 |
| old | 501737 | 0.70 / 0.94 / 0.95 | 41.1 | 32.2 | 43.8 | 8.6 | 264 | 112 |
| old | 785757 | 0.64 / 0.94 / 0.94 | 30.7 | 27.1 | 36.7 | 8.7 | 264 | 111 |
| old | 119866 | 0.70 / 0.94 / 0.96 | 32.9 | 29.2 | 39.9 | 8.6 | 262 | 108 |
| new, on a busy host | 485303 | 0.93 / 1.53 / 1.54 | 45.3 | 41.2 | 92.5 | 11.0 | 286 | 150 |
| new | 746909 | 0.90 / 1.46 / 1.48 | 43.3 | 36.4 | 67.1 | 11.5 | 287 | 143 |
| new | 794473 | 0.85 / 1.43 / 1.44 | 46.4 | 40.5 | 60.4 | 11.5 | 282 | 134 |
| new | 475039 | 0.84 / 1.31 / 1.33 | 45.5 | 36.1 | 62.3 | 11.5 | 287 | 135 |

## Taking things out

`376e773` with temporary switches, in a short storm that comes after 8 s. The seeds are 695332, 857235 and 504736, in that order. The host was
busy during the first two.

| Variant | Verdict p99, s | Receipt p99 in the storm, ms | Judge, CPU s | The storm's server, CPU s |
|---|---|---|---|---|
| As it is | 1.35 / 1.68 / 1.36 | 45 / 49 / 41 | 10.7 / 10.5 / 10.9 | 82 / 91 / 83 |
| Up to eight times the credit | 1.27 / 1.28 / 1.30 | 52 / 55 / 44 | 10.6 / 10.7 / 10.8 | 85 / 83 / 85 |
| No control loop | 1.31 / 1.32 / 1.32 | 39 / 41 / 39 | 10.5 / 10.4 / 10.5 | 86 / 82 / 85 |
| No control, and no reading for each check | 1.25 / 1.27 / 1.21 | 36 / 47 / 38 | 10.4 / 10.3 / 10.4 | 85 / 83 / 83 |
| Turns of 8 ms, and a pipeline of fixed width | 1.46 / 1.38 / 1.37 | 37 / 52 / 41 | 11.0 / 10.8 / 10.8 | 85 / 83 / 84 |
| No overflow checks | 1.24 / 1.38 / 1.34 | 39 / 46 / 42 | 10.5 / 10.8 / 10.7 | 69 / 68 / 68 |
| All of these | 1.41 / 1.13 / 1.13 | 49 / 42 / 43 | 10.3 / 10.1 / 10.2 | 75 / 69 / 68 |

Of about 0.4 s, timing the checks and the control are about 0.1, and the limit on credit under 0.1. Both stay. The first is how the 1 ms is
known to hold. More credit lets a connection hold more memory, and made receipts slower.

**About half is unexplained,** and so is most of the judge's extra processor time. These had no switch: the rules' loading and metering,
their assertions, the fair queues, sequence numbers, the parties' scheduler, and the read for each purchase. Nor was it traced why p99 grew
more than p50, or why the judge's time grew more in the full storm than in the short one.
Much of the processor time [turned out to be the read](../decisions/reads-and-the-pipeline.md).

## Where the judge's extra time goes

**Over half of it is the control loop.** All five replicas were profiled through a backlog of 300,000 and a short storm, once with `81b9cd0` and once with `65b0883`, on a Xeon at load averages
over 120. The busiest replica took 15.6 and 21.4 s. Samples are given in hundredths of the old build's total.

| | `81b9cd0` | `65b0883` | Share of the rise |
|---|--:|--:|--:|
| The control loop, on the threads for rules and for signatures | 0 | 21 | 54% |
| Raft's thread | 26 | 32 | 14% |
| The parties' thread | 12 | 15 | 9% |
| The rules' thread, but for the control | 33 | 36 | 8% |
| The rest. Verifying signatures, which is the same work in both, is 12 in both | 29 | 36 | 15% |

The control takes as long as the checks do whenever its thread has time to spare, and a backlog is minutes of checks with time to spare. That would be why the rise was larger
with a backlog, and why taking the control out of a short storm showed so little (*reasoned*). Most of it is therefore idle time, and only an eighth of the checks' time is taken from a thread that has work.
Loading, metering and assertions, which had been suspected, are at most the 8%. The backlog of two million was not profiled, for lack of disk.

## What was fixed

Overflow checks hardly touched the verdicts, but cost the parties a fifth more processor time. The checks were in the innermost loop of every
product, on offsets within a slice. And softmax counted positions with an open range, whose every step is then checked. Those two loops now
need no check, and the rest of the engine keeps its own. The parties' time is as it was, in the first table.

Thousands of positions a second of `tiny` on one thread, in the development profile on a busy machine, two runs each:

| Kernels | Before | After | With no checks at all |
|---|---|---|---|
| AVX2 | 64 / 65 | 75 / 77 | 78 / 78 |
| AVX-512 | 79 / 80 | 140 / 140 | 89 / 139 |

## Wrong guesses

- That identical step proofs, which no longer wait for each other, would fill the log. In the short storm it is 49 MB, as before.
- That the limit on credit was most of it, since it makes 400,000 challenges on one connection take about 50 round trips.
- That turns of 1 ms, or the narrower pipeline, would show. Together they made no difference that three runs can see.
