# Six storms beside the last release

**Current.** Prompt storms take 50 to 60% of the time that they took at `89623a48`, in the quiet runs. **No goal for a verdict's time is met,** though three are within 7%. The storms that wait for deadlines are 3 to 4% slower. Every lie fell in every run.

The builds took turns on a 32-core EPYC, with `--untimed`. A figure is in brackets if the machine's cores waited for their host for over 280 s in that turn, which held several workloads. The other turns waited for 1 to 16 s, but for the one named below. These are all the runs: time ran out in the third round, so three workloads have fewer than three.

## Prompt storms, at `5ba89c25`

Both are shipped builds.

| | `89623a48` | `5ba89c25` | Goal |
|---|---|---|---|
| `storm-brief`: verdict p99, s | 1.42, (1.50), (2.72) | 0.83, (2.38), 0.87 | 0.43. [Missed](where-the-time-goes.md#what-stands-in-the-way-of-043-s) |
| Its receipts' p99, ms | 63, (65), (95) | 63, (137), 63 | No worse. Met in the quiet turns |
| Its median purchase, ms | 18.1, (17.8), (31) | 14.5, (46), 16.4 | |
| `storm-many-cheaters`: verdict p99, s | 2.95, (3.06), (3.16) | 1.52, (7.93, **failed**) | Half. It is 0.52 |
| `storm-apart`: verdict p99, s | 0.58, (0.56), (0.58) | 0.31, (0.40) | Half. It is 0.53 |
| Its watchers' time to find a lie, p99, s | | 0.16, (0.61) | |
| Their processor-seconds until then | | 235, (277) | |
| `real-storm`: verdict p99, s | 1.89, (6.55, **failed**) | 1.07, (1.30) | 1. Missed |
| Its median receipt in the storm, ms | 39, (2,896) | 36, (53) | 30. Missed |
| Its largest replica, MiB | 423, (471) | 515, (507) | |

The two that failed opened too few of their 400,000 games: 387,177 in the new build, and 266,277 in the old. Neither broke a promise.

`c7a3558` ran `storm-brief` just before each turn of `89623a48`. It has no `--untimed`. Its verdict p99 was 1.77, (1.54) and (2.00) s, and its receipts' p99 in the storm 53, (48) and (61) ms. Its third run failed, with a check of 2.4 ms. **Its median purchase was quicker than today's:** 12.1, (11.9) and (13.5) ms.

The storm with its backlog of two million was not timed by turns. One run on 12 cores of a crowded machine had no violation, and its largest replica took 745 MiB.

## Storms that wait for deadlines

The new build is `a3f54ea6` with [the checkpoint's two changes](../decisions/checkpoint-after-a-storm.md). Neither build had link-time optimisation.

| | `89623a48` | New | Goal |
|---|---|---|---|
| `storm-stalling`: verdict p99, s | 102.2, 102.3, 102.4 | 105.5, 106.1, 106.2 | A fifth less. **Missed, and slower** |
| Its largest replica, MiB | 405, 407, 406 | 504, 502, 504 | |
| `open-faults`: verdict p99, s | 67.3, 66.8, 66.7 | 69.1, 68.6, (69.3) | |
| Its lies that fell by a step: p99, in s after the last fault ended | | -1.4, 1.4, (4.4) | 5. Met |
| The last of those | | 2.3, 5.4, (6.1) | |
| The 30% that fell by a timeout: p99, likewise | | 52.6, 54.6, (55.3) | 5. [Missed, by the deadlines](tail-of-open-faults.md) |

The six runs of `storm-stalling` began 48 s apart and overlapped, since each mostly waits. Their turn, which also had the first `open-faults`, waited 154 s for its host. Why the new build is slower was not traced; [wider moves](../decisions/arity.md) get more time for their delivery. Its 100 MiB more are about the size of the [touched memory](../decisions/duels.md#touched-memory).

The new build's three runs of `open-faults` kept a history, and each held against every promise. The old build's kept none.

## The largest checks

One run each of that new build, with checks timed. The limits are 4,096 bytes and 1,000 us.

| | Games | Largest, bytes | Dearest by the meter, us | By the clock | The control |
|---|--:|--:|--:|---|---|
| `one-answer-crowd` | 100,002 | 2,368 | 773 | None of 9.3 million over 1 ms. The slowest took 459 us | None. 294 us |
| `7b-checks` | 404 | 2,944 | 697 | **Failed:** 76 of 106,940 over 1 ms, in 3.7 s. The slowest took 15 ms | 57, in 3.7 s. 13 ms |

The cores waited 702 s for their host in the turn of `7b-checks`, and fixed arithmetic was stopped about as often as the checks were. So that looks like [T1](../bugs/bug-T1-clock-readings.md). The run had two violations, and only one line was kept: that of p99.99. It was not repeated, so the clock has not cleared this workload on this release.
