# The fault workloads, with tokens beside the log

No fault, siege or flood workload had run since tokens left the log. A model that wrote none of the product ran each, and the findings are model-labelled.

    testing/workloads/run.py NAME

That holds the history against every promise, with the documented flags. Replicas and parties shared ten cores of a busy 32-core machine, and their disks were in memory.
So the times are no benchmark, and the runs show nothing about power cuts. Every run is listed, and none was repeated on one build.

## Findings

No run lost a token, gave a wrong verdict or made an honest party forfeit. No check passed 773 us by the meter, or 2,673 bytes.

| Workload | What happened | Cause |
|---|---|---|
| `flood-transfer`, `flood-transfers` | Purchases were refused until their buyers gave up: 17,403 of 43,083 in `flood-transfers`. Once its storm was over, no claim was sent for a minute at a time, and then 1,800 came at once | By reading: a buyer paused for half of the time that it had waited, with no jitter. So buyers that came together retried together, and overflowed the server's queue each time. It was not starvation: `flood-transfer` left its cores 55% idle |
| `surge`, on `832ed8cf` | It missed its limit of 400 s, with 543,275 of 602,000 receipts. All 500 contested answers were settled. It was stopped at 600 s while reading back, so its history was not checked | Five replicas on one core took 1,400 claims a second. Earlier builds ended in 137 to 371 s. A guess that watchers' small fetches were the cause was not borne out, and its profile was taken at the very end, probably during the read-back |

`siege` took 974 MiB of a replica's 1,024.

## Every run

Load is the whole machine's. Times include any backlog, and the check of the history. In the `audited-` workloads only drawn lies must fall.
`accomplices` to `last-moment` ran side by side, as did `long-answers` to `long-siege`.

| Workload | Commit | Load | Result | s | Answers | Lies that fell | Games | Verdict p99, s | Longest freeze, s | MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `failover` | `832ed8cf` | 59 | Held | 35 | 9,064 | 0 of 0 | 0 |  | 1.94 | 254 |
| `peak-faults` | `832ed8cf` | 44 | Held | 162 | 31,389 | 6,400 of 6,400 | 307,617 | 72.4 | 5.22 | 867 |
| `every-fault` | `832ed8cf` | 422 | Held | 61 | 1,961 | 150 of 150 | 867 | 3.74 | 2.25 | 249 |
| `every-fault-in-play` | `832ed8cf` | 41 | Held | 76 | 2,673 | 150 of 150 | 1,470 | 27.6 | 2.29 | 249 |
| `amnesia` | `832ed8cf` | 52 | Held | 60 | 7,278 | 880 of 880 | 7,597 | 15.7 | 3.19 | 290 |
| `orphaned` | `832ed8cf` | 71 | Held | 49 | 862 | 30 of 30 | 1,920 | 9.11 | 1.14 | 235 |
| `lost-server` | `832ed8cf` | 64 | Held | 47 | 850 | 30 of 30 | 2,160 | 9.11 | 1.12 | 244 |
| `audited-faults` | `832ed8cf` | 64 | Held | 57 | 2,921 | 173 of 400 | 696 | 34.3 | 2.43 | 242 |
| `storm-faults` | `832ed8cf` | 47 | Held | 371 | 30,920 | 8,000 of 8,000 | 400,000 | 3.7 | 1.89 | 694 |
| `surge-faults` | `cb8e3b5e` | 65 | Held | 116 | 601,652 | 360 of 360 | 12,298 | 25.2 | 3.14 | 604 |
| `overload` | `cb8e3b5e` | 57 | Held | 261 | 53,928 | 300 of 300 | 6,917 | 2.84 | 3.23 | 360 |
| `flood` | `cb8e3b5e` | 48 | Held | 70 | 35,820 | 320 of 320 | 150,386 | 0.478 | 1.49 | 712 |
| `accomplices` | `cb8e3b5e` | 48 | Held | 31 | 808 | 300 of 300 | 3,640 | 0.277 | 1.95 | 257 |
| `two-faced` | `cb8e3b5e` | 42 | Held | 51 | 689 | 120 of 120 | 735 | 7.38 | 1.13 | 225 |
| `hostile-defence` | `cb8e3b5e` | 43 | Held | 63 | 999 | 100 of 100 | 2,125 | 24.4 | 1.93 | 247 |
| `last-moment` | `cb8e3b5e` | 43 | Held | 52 | 1,604 | 40 of 40 | 280 | 27.6 | 1.89 | 235 |
| `flood-transfers` | `cb8e3b5e` | 119 | **Failed** | 266 | 25,680 | 320 of 320 | 56,540 | 2.49 | 4.45 | 390 |
| `siege-lost` | `cb8e3b5e` | 46 | Held | 341 | 58,034 | 0 of 0 | 65,192 |  | 1.6 | 774 |
| `storm-silent` | `cb8e3b5e` | 55 | Held | 110 | 19,514 | 8,000 of 8,000 | 400,000 | 59.3 | 1.14 | 420 |
| `siege` | `cb8e3b5e` | 33 | Held | 201 | 26,185 | 0 of 0 | 60,000 |  | 2.74 | 974 |
| `flood-transfer` | `cb8e3b5e` | 27 | **Failed** | 266 | 23,536 | 320 of 320 | 48,433 | 2.7 | 4.11 | 400 |
| `audited-flood` | `cb8e3b5e` | 33 | Held | 46 | 27,600 | 37 of 600 | 37 | 0.548 | 1.19 | 289 |
| `siege-capped` | `cb8e3b5e` | 35 | Held | 199 | 25,529 | 0 of 0 | 60,000 |  | 2.67 | 933 |
| `storm-stalling` | `cb8e3b5e` | 46 | Held | 154 | 20,513 | 8,000 of 8,000 | 400,000 | 101 | 1.19 | 475 |
| `long-answers` | `cb8e3b5e` | 66 | Held | 54 | 91 | 6 of 6 | 810 | 0.186 | 1.94 | 237 |
| `cold-crowd` | `cb8e3b5e` | 60 | Held | 69 | 336 | 8 of 8 | 11,216 | 2.2 | 2.61 | 402 |
| `long-siege` | `cb8e3b5e` | 47 | Held | 101 | 197 | 6 of 6 | 2,408 | 26.8 | 1.9 | 247 |
| `flood-transfer`, after the fix | `c7adc80e` | 30 | Held | 162 | 38,493 | 320 of 320 | 38,287 | 2.56 | 3.16 | 408 |

`flood-transfers` and `surge` were not run again, and `combined-attack-full-cache` had no turn.
