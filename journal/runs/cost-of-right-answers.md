# What the one store, sealed evidence and the new clock cost

Current.

The gateway got [one store](../decisions/one-store.md), step proofs are [sealed](../decisions/sealed-evidence.md), reports [have two times](../decisions/reports-with-two-times.md), and the judge's [clock and port](../decisions/pace-of-log-time.md) changed. These runs time them together, and none by itself.
They used ordinary release builds, on 32-core virtual AMD EPYC machines that ran nothing else but shared their hosts.

**All 18 workloads that were run kept every promise. The storm's times changed by less than their spread, which was wide. A purchase through the gateway probably takes about 2 ms longer.**

## By turns

`89623a48` against `901dd0ec`, three times each. The runs are in order, and the older build went first in each pair.

```sh
testing/bench/routes.py
testing/bench/goals.py storm-brief --flags=--untimed
```

| | `89623a48` | `901dd0ec` |
|---|---|---|
| Time that the cores waited for the host, s | 45, 155, 0.4 | 17, 55, 1.6 |
| `storm-brief`: verdict p99, s | 1.60, 2.37, 1.36 | 2.51, 1.58, 1.66 |
| Its median verdict, s | 1.31, 1.89, 1.07 | 2.10, 1.31, 1.18 |
| Its games opened | 400,000 each | 400,000 each |
| Its receipts' p99 during the storm, ms | 69, 110, 65 | 94, 59, 81 |
| Its receipts' p99 overall, ms | 48, 69, 44 | 71, 48, 49 |
| Its median purchase, ms | 23.9, 38.7, 17.5 | 17.8, 24.1, 18.1 |
| A replica's peak memory, MiB | 388, 382, 393 | 405, 398, 399 |
| `routes.py`, a short chat: the whole purchase, ms | 15.7, 21.3, 12.4 | 20.2, 21.5, 15.2 |
| Its first token, ms | 8.6, 11.0, 6.7 | 7.8, 10.2, 7.4 |
| What the gateway adds to that, ms | 6.5, 8.6, 5.4 | 6.1, 8.5, 5.8 |
| The median flush of 4 KiB on that disk, ms | 0.24, 0.25, 0.28 | 0.36, 0.19, 0.20 |

Each storm overturned all its 8,000 lies, with no violation. The storm's buyers keep no books, so only `routes.py` times the store.

- **Only the third pair had a quiet host.** There the verdict p99 was 22% higher, and the median 10%. One pair neither shows such a cost nor rules it out.
- The newer build's worst run, 2.51 s, had less waiting for the host than its best. It was not traced.
- A replica's peak memory is about 3% higher, and outside the older build's range.
- The whole chat was slower in each pair, though the ranges overlap. In the quiet pair a short purchase took 1.4 to 2.8 ms longer on the four routes, and its first token from 0.1 ms less to 1.4 ms more.
- We expected the flush before the first byte to show in the first token. This disk flushes too fast for that, and a slower one was not tried. Both builds miss the goal of 5 ms added.

`routes.py` stopped at an assertion in all three runs of `901dd0ec`, after the rows above. It expects `/v1/messages/count_tokens` to equal the length from `/tokenize`, but the count now [includes steering](../decisions/usage-is-the-bill.md).
A development build gave 7,384 against 7,284 with strict tools, and 171 against 77 with a schema. So the newer build has no times for large schemas or for 100,000 tokens.

## Under faults

Each workload ran once, unchanged, through `testing/workloads/run.py`, which holds its history against the promises. `overload` ran at `901dd0ec`, and the others at `e6e0c6ef`.
Workloads with 8 or 16 cores ran side by side, each on cores of its own.

| Workload | Cores | Run, s | Lies that fell | Games | Verdict p99, s | Clearing p99, s | Longest freeze, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `siege` | 32 | 200 | | 60,000 | | 37.3 | 3.21 |
| `flood` | 32 | 90 | 320 of 320 | 285,724 | 0.71 | 41.9 | 1.84 |
| `peak-faults` | 32 | 156 | 6,400 of 6,400 | 310,715 | 70.1 | 9.05 | 7.64 |
| `overload` | 32, one for the judge | 129 | 300 of 300 | 7,371 | 4.02 | 36.8 | 3.33 |
| `cold-crowd` | 16 | 66 | 8 of 8 | 11,216 | 1.91 | 8.3 | 2.67 |
| `long-siege` | 16 | 104 | 6 of 6 | 2,410 | 27.8 | 47.8 | 1.94 |
| `accomplices` | 8 | 34 | 300 of 300 | 3,614 | 0.30 | | 1.94 |
| `amnesia` | 8 | 57 | 880 of 880 | 7,668 | 15.7 | 17.9 | 3.1 |
| `audited-faults` | 8 | 54 | 177 of 400 | 702 | 25.9 | 14.7 | 2.36 |
| `every-fault` | 8 | 61 | 150 of 150 | 867 | 3.71 | 3.82 | 2.23 |
| `every-fault-in-play` | 8 | 78 | 150 of 150 | 1,611 | 26.8 | 30.3 | 2.41 |
| `every-play` | 8 | 32 | 58 of 58 | 266 | 7.94 | 12.2 | 1.13 |
| `failover` | 8 | 35 | | 0 | | | 1.96 |
| `hostile-defence` | 8 | 67 | 100 of 100 | 2,125 | 32.3 | 23.3 | 1.89 |
| `last-moment` | 8 | 50 | 40 of 40 | 280 | 27.2 | 29 | 2.17 |
| `lost-server` | 8 | 48 | 30 of 30 | 2,160 | 9.12 | 9.17 | 1.12 |
| `orphaned` | 8 | 47 | 30 of 30 | 1,919 | 9.12 | 9.17 | 1.12 |
| `two-faced` | 8 | 52 | 120 of 120 | 737 | 7.47 | 11.6 | 1.13 |

In `audited-faults` only auditors challenge, so the lies that are not drawn stand. The least pace of log time was 0.77 in `siege`, 0.86 in `flood` and 0.35 in `overload`.

An earlier `siege` was cut off by a timeout while it read its answers back, and reported answers not found. This one ran to its end, with 26,185 answers and no violation. That points to the timeout as the cause, though the earlier history was not examined.

No other workload was run. `open-faults` and `surge-faults` were next when time ran out.
