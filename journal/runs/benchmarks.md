# Benchmarks

    cargo build --release
    testing/bench/run.py --baseline OTHER/tollgate

runs every trial three times, with fresh seeds and taking turns with the other build, and rewrites the tables and the plot
on this page. Name trials to run only those. Signatures, TLS and fsync are on, each replica has two cores, and
[`tollgate load`](../decisions/load.md) reads every answer back. The baseline is the commit whose subject starts with `baseline:`.

A cell has every run, in ascending order. A goal is met only if all of them meet it. `testing/bench/results.jsonl` has the seeds.

- **Short** runs (`--short`) have the whole storm, but no backlog, and no ordinary trade once it is settled. So they say
  nothing about what two million pending answers cost. **Full** runs are the workload as it stands.
- Every machine was a virtual one with 32 cores and no other work, unless a run says **busy**. `storm`, `tenfold` and most of the older storms ran on
  an AMD EPYC (AVX2), and the rest on an Intel Xeon (AVX-512). Their hosts have other tenants. Compare only runs that took turns.

The runs are of `9b1ad2b`, which lacks only the later change to how a replica starts. `market` is of `8bbf667`; in the short form at `e6ace2b`, its
receipt p99 was 11.6, 14.9 and 15.9 ms (the baseline's 75 to 360). `refusals` is of `e6ace2b`. A build ran on other cores during part of `storm-faults`.
`arity-K`, `small-caches` and `unshared` are from when the storm took 1.6 s, and are to be held against that.

The two builds do not time checks alike. The baseline takes every reading of the clock as it is. The other timed a long reading again,
and counted what a majority took; the bare clock has a row of its own. That measure has [since been replaced](../decisions/work-meter.md). `testing/bench/results.jsonl` also has runs that
these tables leave out: an early `storm-short`, and `explorer-on` and `explorer-off`, which are in [the explorer's journal](../decisions/explorer.md).

## What the fixes for correctness cost

`storm.json` with its backlog of two million, before [the fixes](../bugs/README.md) and with most of them. The builds took turns on a 32-core virtual AMD EPYC that ran nothing else.
Every run opened 400,000 games and kept every promise. Cells are in the order of the runs.

| Figure | `b373414` | `213198b` | Medians |
|---|---|---|---|
| Verdict p99, s | 2.44, 1.81, 1.74 | 1.89, 1.88, 1.96 | +4%, inside the older range |
| Receipt p50, ms | 4.4, 4.4, 4.2 | 5.8, 5.5, 5.8 | **+33%** |
| Receipt p99, ms | 23.5, 19.4, 20.3 | 20.6, 20.7, 22.1 | +2% |
| The judge's `cpu_s` | 51, 48, 47 | 60, 58, 60 | **+23%** |
| A replica's peak memory, MiB | 506, 508, 504 | 511, 511, 498 | +1% |
| The whole run, with the filing of its backlog, s | 243, 241, 237 | 294, 311, 303 | **+26%** |
| Processor time of the whole run, s | 1,926, 1,949, 1,882 | 2,831, 2,978, 2,912 | **+51%** |

`storm.json` took turns again after a third set of fixes. All six runs kept every promise. The newer build had [a timer in its checks](../bugs/bug-T1-clock-readings.md#a-second-design) that has since been taken out.

| Figure | `b373414` | `f852697` | Medians |
|---|---|---|---|
| Verdict p99, s | 1.85, 2.18, 1.94 | 2.66, 2.65, 2.19 | **+37%** |
| Receipt p50, ms | 4.2, 5.0, 4.7 | 6.1, 6.8, 5.9 | **+30%** |
| Receipt p99 in the storm, ms | 29, 34, 31 | 209, 57, 69 | **+123%** |
| Purchase p50, ms | 15.4, 17.3, 17.1 | 26.2, 28.8, 25.2 | **+53%** |
| Purchase p99, ms | 46, 60, 44 | 75, 76, 64 | **+66%** |
| The judge's `cpu_s` | 47, 51, 50 | 66, 71, 65 | **+31%** |
| A replica's peak memory, MiB | 494, 488, 507 | 503, 509, 503 | +2%, inside the older range |
| The whole run, s | 242, 248, 244 | 332, 313, 323 | **+32%** |
| Processor time of the whole run, s | 1,936, 2,010, 1,970 | 3,200, 3,086, 3,127 | **+59%** |

After the second set (`cbd7973`), verdict p99 was 19% above `b373414`'s, the median receipt 37%, the median purchase 65% and the judge's `cpu_s` 45%.
Five of those six runs failed [the rule on clock readings](../bugs/bug-T1-clock-readings.md), all three of `b373414`'s among them. That was not traced.

`market.json` took turns in the same way. The newer build kept every promise in all three runs. The older build's first run failed the rule on clock readings, and nothing else.

| Figure | `b373414` | `f852697` | Medians |
|---|---|---|---|
| Receipt p50, ms | 5.6, 5.7, 5.5 | 13.5, 14.1, 16.3 | **+152%** |
| Receipt p99, ms | 20.1, 20.8, 20.1 | 47.7, 57.3, 108.9 | **+185%** |
| Purchase p50, ms | 31, 31, 30 | 67, 69, 77 | **+125%** |
| Purchase p99, ms | 77, 73, 69 | 160, 151, 214 | **+119%** |
| The judge's `cpu_s` | 175, 177, 172 | 277, 282, 281 | **+60%** |
| A replica's peak memory, MiB | 625, 628, 631 | 630, 642, 629 | 0% |
| The whole run, s | 350, 352, 347 | 426, 427, 430 | **+22%** |

After the first set (`68a04cc`), on a noisy host, the median receipt was 57% above `b373414`'s, its p99 84% and the judge's `cpu_s` 39%.

`storm.json` at `d5d885da` took turns with `b373414` in the same way.
Every run opened 400,000 games, with no wrong verdict and no honest forfeit. The newer build kept every promise in all three runs.
The older build's second and third runs failed the rule on clock readings, and nothing else: 5 and 7 checks took over 1 ms, and none of the control's did. That was not traced.
The medians include those two runs.

| Figure | `b373414` | `d5d885da` | Medians |
|---|---|---|---|
| Verdict p99, s | 1.75, 1.77, 2.05 | 2.20, 2.75, 2.15 | **+24%** |
| Receipt p50, ms | 4.4, 4.4, 4.6 | 5.6, 5.8, 5.7 | **+28%** |
| Receipt p99, ms | 20.8, 27.6, 21.9 | 21.4, 26.2, 21.1 | -3%, inside the older range |
| Receipt p99 in the storm, ms | 36, 75, 40 | 310, 49, 177 | **+346%** |
| Purchase p50, ms | 16.3, 15.7, 16.5 | 24.7, 24.8, 25.0 | **+53%** |
| Purchase p99, ms | 45, 52, 49 | 75, 81, 69 | **+53%** |
| The judge's `cpu_s` | 51, 47, 49 | 64, 65, 64 | **+30%** |
| A replica's peak memory, MiB | 512, 507, 496 | 513, 511, 522 | +1% |
| The whole run, s | 234, 236, 234 | 293, 299, 303 | **+28%** |
| Processor time of the whole run, s | 1,841, 1,877, 1,829 | 2,854, 2,911, 2,965 | **+58%** |

Receipt p99 in the storm rests on 490 to 697 receipts a run, and the two builds' ranges overlap.

Later runs of `storm.json` were of `df695796`, in the same way.
Every run opened 400,000 games, with no wrong verdict. The newer build kept every promise in all three runs.
The older build's second and third runs again failed the rule on clock readings, and nothing else. The medians include them.

| Figure | `b373414` | `df695796` | Medians |
|---|---|---|---|
| Verdict p99, s | 1.99, 1.73, 1.83 | 2.02, 1.98, 1.95 | +8%, inside the older range |
| Receipt p50, ms | 4.1, 4.4, 4.5 | 5.7, 5.4, 6.0 | **+29%** |
| Receipt p99, ms | 19.2, 20.8, 21.2 | 20.2, 21.8, 20.2 | -3%, inside the older range |
| Receipt p99 in the storm, ms | 40, 36, 38 | 31, 57, 35 | -9% |
| Purchase p50, ms | 15.1, 15.9, 16.2 | 25.2, 24.2, 26.4 | **+59%** |
| Purchase p99, ms | 43, 45, 46 | 63, 71, 62 | **+40%** |
| The judge's `cpu_s` | 46, 48, 50 | 65, 64, 68 | **+35%** |
| A replica's peak memory, MiB | 488, 493, 509 | 511, 521, 511 | +4% |
| The whole run, s | 231, 237, 237 | 288, 282, 289 | **+21%** |
| Processor time of the whole run, s | 1,794, 1,900, 1,920 | 2,817, 2,730, 2,832 | **+48%** |

The latest are of `3891f682`. The few fixes after it have not been timed, and [one](../bugs/bug-W60-moves-after-the-fall.md) touches the sending of moves. Every run opened 400,000 games, with no wrong verdict.
The newer build's second run failed the rule on clock readings, and nothing else. Its cores waited 211 s for the host, against 1 to 17 s in the other five. The medians include it.

| Figure | `b373414` | `3891f682` | Medians |
|---|---|---|---|
| Verdict p99, s | 1.60, 1.74, 2.00 | 1.73, 2.06, 2.02 | **+16%** |
| Receipt p50, ms | 4.0, 4.2, 4.5 | 5.6, 5.5, 5.7 | **+32%** |
| Receipt p99, ms | 20.3, 21.3, 24.7 | 19.2, 20.3, 19.9 | -6% |
| Receipt p99 in the storm, ms | 41, 41, 49 | 37, 172, 37 | -10% |
| Purchase p50, ms | 14.7, 15.6, 16.3 | 24.5, 24.1, 25.1 | **+57%** |
| Purchase p99, ms | 45, 45, 51 | 67, 66, 66 | **+46%** |
| The judge's `cpu_s` | 46, 47, 49 | 64, 63, 65 | **+36%** |
| A replica's peak memory, MiB | 505, 489, 502 | 515, 508, 510 | +1% |
| The whole run, s | 235, 236, 239 | 317, 337, 304 | **+34%** |
| Processor time of the whole run, s | 1,812, 1,870, 1,899 | 3,078, 3,014, 2,965 | **+61%** |

The latest runs of `market.json` are of `e0cf1299`, which took turns with `b373414` on a 32-core virtual AMD EPYC (AVX2) that ran nothing else.
The workload was as it stands, with its own seed and its backlog of two million. All six runs kept every promise, and each had 424,682 answers acknowledged and none refused.
Cells are in the order of the runs.

| Figure | `b373414` | `e0cf1299` | Medians |
|---|---|---|---|
| Receipt p50, ms | 6.9, 7.2, 5.6 | 12.3, 12.1, 13.9 | **+77%** |
| Receipt p99, ms | 30.0, 33.1, 19.7 | 68.6, 51.7, 80.4 | **+129%** |
| Purchase p50, ms | 36, 37, 30 | 66, 65, 72 | **+81%** |
| Purchase p99, ms | 147, 149, 70 | 182, 156, 216 | **+24%** |
| The judge's `cpu_s` | 180, 180, 174 | 265, 264, 267 | **+47%** |
| A replica's peak memory, MiB | 635, 615, 622 | 637, 636, 638 | +2% |
| The whole run, s | 353, 349, 351 | 407, 422, 410 | **+17%** |
| Processor time of the whole run, s | 5,408, 5,344, 5,286 | 6,724, 6,870, 6,794 | **+27%** |

These medians probably understate what receipts and purchases lost. The host was busy during the older build's first two runs: the machine's cores waited 137 and 163 s for it in all,
against 6 s in the third, and 10, 8 and 25 s in the newer build's. Only that third run matches `b373414`'s earlier figures.
Against it alone, the newer build's medians are 120% higher for receipt p50, 248% for receipt p99, 117% for purchase p50 and 158% for purchase p99.
So the smaller percentages do not show that the cost has fallen since `f852697`.

A buyer now reads each claim from a second replica, which is the likely cause of the slower purchases.
Every replica now [checks every signature](../bugs/bug-C2-stolen-key.md), which is the likely cause of most of the rest. A replica also [reads its whole state](../bugs/bug-L4-journal-rot.md) when it starts,
which has not been timed at 14M answers. The figures below are all from before these fixes.

## The storm today

`storm.json` with its backlog of two million, and with ordinary trade until the storm was settled. The builds took turns on a quiet 32-core virtual AMD EPYC, with seeds 9301 to 9303.
Every run opened 400,000 games and kept every promise. Cells are in the order of the runs.

| Figure | Goal | `fca4509` | `81b9cd0` | Result |
|---|---|---|---|---|
| Verdict p99, s | 0.4 of `81b9cd0`'s | 1.61, 1.42, 1.57 | 1.30, 1.03, 1.19 | **missed**: [1.3 times](storm-fourth-pass.md) |
| Refund p99, s | 1 | 0.54, 0.41, 0.32 | | met |
| Receipt p99 in the storm, ms | 20 | 31, 26, 31 | 52, 37, 42 | **missed** |
| Purchase p99 over the whole run, ms | | 66, 43, 119 | 45, 36, 41 | |
| A replica's peak memory, MiB | 1,024 | 497, 499, 513 | 422, 416, 427 | met |

[Steering](../decisions/steering.md) came later, and made the log 3% larger. In six short runs each on another machine, verdict p99 was 1.43 to 1.72 s before it and 1.42 to 1.65 s with it (`00a63d8`).

## Receipts, failover and distance

| Figure | Command | Where it is in the report | Measured |
|---|---|---|---|
| Receipt and purchase times | `testing/bench/run.py market storm` | `receipt_ms`, `storm_receipt_ms`, `purchase_ms` | [p99 of 13 to 16 ms in the market, and 23 to 40 in the storm](../decisions/reads-and-the-pipeline.md), in short runs |
| The outage when the leader is killed or paused | `tollgate load testing/workloads/failover.json --report report.json` | `longest_outage_s`. `judge.term` is 7 if no election was needless | [0.27 s](../decisions/failover.md) |
| Log time with 80 ms between sites | `tollgate load testing/workloads/calm.json --round-trip 80ms --report report.json` | `timeline`. `judge.term` should be 1 | [1.00 of real time](../decisions/ticks-between-sites.md) |

## The archive and the explorer

| Figure | Command | Goal | Measured |
|---|---|---|---|
| The slowest of the explorer's requests with 14M answers | `cargo bench -p tollgate-explorer` | 100 ms | [5 ms, and 29 ms with nothing cached](../decisions/archive.md#results), in one run on a busy machine |
| Writing the archive at 2,300 claims a second | The same | Well under a core | 0.17 of a core, and 53 MB a second |

## Audits

    testing/bench/audits.py

Each trial starts a cluster of real processes. These runs were on a 32-core Xeon that was **busy**, with a load average of 35 to 130. [The journal](../decisions/auditors.md#measured) has every run.

| Trial | Goal | Measured |
|---|---|---|
| `latency` | With smollm2, 200 tokens in and 100 out, an audited purchase takes at most 1.5 times as long as a plain one | 1.34, 1.36 and 1.37 on a quiet AMD EPYC. On the Xeon, 1.38, 1.39, 1.39 and 1.45 at a load of under 50; 1.38 and **1.56** at over 100. Each is the ratio of the medians of 30 pairs. The quickest plain median was 170 ms, with 236 ms audited |
| `cheaters` | None of 1,000 unstreamed audited purchases from two honest servers and two cheaters is wrong | 1,000 were right. The cheaters sold 858 lies on the way, and the buyer paid for none |
| `flood` | In a flood of 20 times what the watcher can replay, every drawn lie falls, the share stays, and the cheater loses | 27,600 answers at 32 times. 4.8% were drawn, of a share of 5%. All 28 drawn lies of 600 fell, and the cheater ended 745,459 credits down |
| `pay` | An honest watcher in an honest market earns more than its replays cost at the operator's rate | 39 passes earned 6,989 credits. Its whole process took 4.06 s of CPU, which is 4,062 credits at 1 a millisecond |

The watcher in `pay` does only its audits. One that also checks every other answer does twenty times the work for the same pay.

## What audits, the signed log and a mirror cost

`0e309dd` took turns with `857e098`, which has none of them, on a quiet 32-core virtual AMD EPYC. The runs have no backlog and an audit share of 0, and the market lasts 30 s.
The mirror had two of the parties' cores. The goal is at most 10% slower.

| Figure | `857e098` | `0e309dd` | Medians | Result |
|---|---|---|--:|---|
| Storm: verdict p99, s | 1.26 / 1.27 / 1.30 / 1.31 / 1.57 / 1.59 | 1.35 / 1.38 / 1.45 / 1.45 / 1.52 / 1.59 | +11% | **borderline**: run against run, -4% to +14%, and +6% on average |
| Market: receipt p99, ms | 12.8 / 13.9 / 14.8 | 13.5 / 13.5 / 14.9 | -3% | met |
| Market: purchase p99, ms | 50.9 / 52.7 / 58.2 | 65.1 / 66.8 / 70.7 | +27% | **missed** |
| Market: the busiest replica's processor time, s | 23.9 / 24.1 / 26.0 | 24.4 / 24.6 / 25.3 | +2% | met |
| The mirror's worst lag, s | | 1.0 to 1.1 in all nine | | met |

Why purchases are slower was not traced. The time is outside the judge. An order now has [a second signature](../decisions/signed-log.md), and the parties share their cores with the mirror.

## Storms with followers

Short runs, on 32-core virtual AMD EPYC machines whose hosts were at times busy. [The journal](storm-third-pass.md) has every run, and which builds they are of.

| Figure | Command | Goal | Measured | Result |
|---|---|---|---|---|
| Storm: verdict p99 | `testing/bench/run.py storm --baseline OTHER/tollgate` | 0.4 of `81b9cd0`'s | 1.40 / 1.48 / 1.55 s, against 1.01 / 1.23 / 1.25 | **missed** |
| Storm: refund p99 | The same | 1 s | 0.58 / 0.73 / 0.75 s | met |
| Silent and stalling: refund p99 | `tollgate load testing/workloads/storm-silent.json --report report.json`, and `storm-stalling.json` | 1 s | 0.31 s and 0.14 s | met in one run each |
| Tenfold | `testing/bench/run.py tenfold` | 3.5 s, 512 MiB | 17.3 / 31.7 s, 682 / 691 MiB | **missed** |
| Nothing shared, the leader killed at the peak | [On several machines](machines.md#the-storm-with-nothing-shared) | 3 s | 2.55 / 3.22 / 3.46 s, against 4.21 / 5.18 / 5.64 | **missed** in two runs of three |

## The storm has since become slower

The tables below are from before the work meter, credit and overflow checks. These runs took turns on one 32-core virtual AMD EPYC, two of each
unless a cell has one. They are not in `testing/bench/results.jsonl`; [the journal](cost-of-closing-the-holes.md) has the seeds and the causes that are known.

| Figure | Limit | `51c687e` | `81b9cd0` | Result |
|---|---|---|---|---|
| Storm: verdict p99, s | 3 | 1.52 / 1.86 | 1.26 / 1.38 | met |
| Storm: slowest verdict, s | 15 | 1.53 / 1.88 | 1.28 / 1.39 | met |
| Storm: receipt p99, ms | 50 | 53.5 / 54.6 | 47.2 / 52.2 | **missed** |
| Storm: the busiest replica's processor time, s | | 61 / 71 | 43 / 46 | |
| Short storm: verdict p99, s | 3 | 1.33 / 1.49 | 1.02 / 1.07 | met |
| Short market: receipt p99, ms | 15 | 16.1 | 15.2 | **missed** |

## Goals

<!-- goals -->

| Goal | Limit | This build | Baseline | Runs | Result |
|---|---|---|---|---|---|
| Storm: verdict p99, s | 3 | 0.956 / 1 / 1.03 | 1.6 / 1.69 / 1.75 | 3 full | met |
| Storm: slowest verdict, s | 15 | 0.971 / 1.01 / 1.04 | 1.62 / 1.72 / 1.78 | 3 full | met |
| Storm: verdict p99 within twice its floor, s | 0.464 | 0.956 / 1 / 1.03 | 1.6 / 1.69 / 1.75 | 3 full | **missed** |
| Storm: receipt p99, ms | 50 | 35.8 / 39.3 / 43.3 | 51 / 53.8 / 62.6 | 3 full | met |
| Storm: claims refused | 0 | 0 | 0 | 3 full | met |
| Storm: slowest check, us | 1,000 | 440 / 493 / 500 | 4,900 / 5,311 / 5,601 | 3 full | met |
| The same by the bare clock | 1,000 | 825 / 1,453 / 1,705 |  | 3 full | **missed** |
| Storm: largest check, bytes | 4,096 | 4,094 | 4,094 | 3 full | met |
| With faults: verdict p99 within 5 s more | 6 | 1.45 / 1.57 / 1.64 | 3.69 / 3.91 / 4.13 | 3 full | **a run failed** |
| With faults: longest outage, s | 1.5 | 0.71 / 0.75 / 0.78 | 0.775 / 0.779 / 0.787 | 3 full | **a run failed** |
| Siege: clearing p99 within 30 s beyond the cut-off of 25 | 55 | 29.3 / 30.2 / 30.8 | 33.8 / 34.7 / 36.1 | 3 short | met |
| Market: receipt p99, ms | 15 | 13.8 / 15.7 / 16.2 | 43.8 / 48.8 / 49.3 | 3 full | **missed** |
| The judge alone: claims a second | 25,000 | 25,812 / 28,770 / 29,782 |  | 3 full | met |
| The judge alone: picks, in times etcd's batched puts | 10 | 6.74 / 7.17 / 7.32 |  | 3 full | **missed** |
| The same for the moves of whole games | 10 | 0.82 / 1.02 / 1.16 |  | 3 full | **missed** |
| Held back: memory of a replica, MiB | 1,024 | 259 / 262 / 265 |  | 3 short | met |
| Held back: settled after the first move, s | 10 | 0.612 / 0.937 / 0.963 |  | 3 short | met |
| Tenfold: verdict p99 within 12 times, s | 12 | 11.8 / 12.6 / 12.6 | 25.9 / 26.8 / 28.5 | 3 full | **missed** |
| The same with 1 GiB a side for traces | 12 |  |  |  | no run here |
| Tenfold: memory of a replica, MiB | 1,024 | 666 / 703 / 736 | 1,848 / 1,856 / 1,938 | 3 full | met |
| 150,000 games that each go their own way: the same | 1,024 |  |  |  | no run here |
| Log time in a flood of refused moves, in times real time | 0.9 | 1 |  | 3 full | met |
| 14M pending: memory of a replica, MiB | 1,024 |  |  |  | no run here |
| 14M pending: disk an answer beside its tokens, bytes | 400 |  |  |  | no run here |
| 14M pending: restart, s | 5 |  |  |  | no run here |
| 14M pending: receipt p99 while a replica refills, ms | 50 |  |  |  | no run here |
| A smollm2 dispute: the server's cost, in replays | 3 | 1.03 |  | 3 full | met |
| A smollm2 dispute: the challenger's | 3 | 1.03 |  | 3 full | met |
| smollm2 on 1 thread: prefill, in times llama.cpp's faster format | 1.5 | 1.8 / 2.25 / 2.76 |  | 3 full, busy | met |
| The same: decode | 1 | 0.983 / 1.06 / 1.29 |  | 3 full, busy | **missed** |
| The same: commitment, % | 1 | 0.389 / 0.465 / 0.559 |  | 3 full, busy | met |
| smollm2 on 8 threads: prefill, in times llama.cpp's faster format | 1.5 | 1.87 / 2.34 / 2.42 |  | 3 full, busy | met |
| The same: decode | 1 | 2.3 / 2.6 / 2.74 |  | 3 full, busy | met |
| The same: commitment, % | 1 | 0.828 / 1.21 / 1.23 |  | 3 full, busy | **missed** |
| 7B on 1 thread: prefill, in times llama.cpp's faster format | 1.5 | 1.76 / 2.18 / 2.62 |  | 3 full, busy | met |
| The same: decode, in times Q8_0's | 1 | 1.3 / 1.31 / 1.78 |  | 3 full, busy | met |
| 7B on 8 threads: prefill, in times llama.cpp's faster format | 1.5 | 3.18 |  | 1 full, busy | met |
| The same: decode, in times Q8_0's | 1 | 3.7 |  | 1 full, busy | met |
| A server's tokens for 16 buyers, in times one's | 3 | 2.4 / 3.64 / 3.89 |  | 3 full | **missed** |
| The same on 8 threads | 3 | 1.9 / 2.79 / 2.97 |  | 3 full | **missed** |

<!-- end -->

What is behind each miss ([the journal](storm-second-pass.md) has more):

- **Twice the floor.** The leader's two cores, and on every replica the one thread that applies entries. The 400,000 challenges
  alone take that thread about as long as the whole floor.
- **With faults.** One run's slowest check was 1,036 us, and was not traced. Its times met both goals.
- **The bare clock.** Single readings, which were not slow again. Those that were traced were interrupts, fresh pages of memory, and
  the host stopping a processor.
- **Market.** Flushes of five logs to one disk, and what Raft spends on each entry. With a machine to each replica it was 14.0 ms, in one run.
- **etcd.** The leader's two cores again, against an etcd that is driven [as well as we could](etcd.md). Whole games also
  waited for checkpoints, which [a burst of them no longer does](../decisions/open-disputes.md).
- **Sixteen buyers.** It was met until one buyer became over twice as fast, and sixteen only two thirds faster. On 8 threads the bound is
  arithmetic. On 32 it is usually met, but one buyer's rate differs by half from run to run.
- **Tenfold.** Two runs took 12.6 times the storm's median. Only a storm of this size is checkpointed while it lasts.
- **Commitment on 8 threads.** AMX made the rest of a run shorter.
- **Decode on 1 thread.** Memory is the limit, and Q4_0's weights are little more than half as large as ours.

The trials against llama.cpp (`testing/bench/run.py llama-1 llama-8 llama-7b-1 llama-7b-8`) are of a later build, on a busy Xeon with AMX, and should be repeated on a quiet one.
Other work hurts llama.cpp's eight threads more than ours, so those rows flatter us. [The journal](../decisions/tiles.md#against-llamacpp) has the rates, and a cold process's.
`.ci/arm --roots` checks the NEON kernels' roots under QEMU. Their speed has not been measured.

Measured elsewhere, since five copies need more disk than one machine had: [14M answers pending](capacity.md#14m-answers-pending), where every
goal was met in each run. So is [the storm with nothing shared](machines.md). `overload` took 603 MiB, in [one run](seventh-check.md#memory).

Runs that broke a promise:

<!-- failures -->

- `market`, baseline build, seed 878542: check: one took 2857 us
- `market`, baseline build, seed 293946: check: one took 1363 us
- `market`, baseline build, seed 524058: check: one took 1379 us
- `storm-faults-short`, baseline build, seed 228882: check: one took 1966 us
- `storm-faults-short`, baseline build, seed 312778: check: one took 1557 us
- `market-short`, baseline build, seed 450130: check: one took 1246 us
- `market-short`, baseline build, seed 913952: check: one took 1150 us
- `market-short`, baseline build, seed 817351: check: one took 1078 us
- `siege`, baseline build, seed 294355: check: one took 5618 us
- `siege`, baseline build, seed 731826: check: one took 3595 us
- `siege`, baseline build, seed 877267: check: one took 5166 us
- `storm-faults`, baseline build, seed 15574: check: one took 9799 us
- `storm-faults`, baseline build, seed 784629: check: one took 13091 us
- `storm-faults`, baseline build, seed 249377: check: one took 12843 us
- `storm-faults`, this build, seed 249377: check: one took 1036 us
- `storm`, baseline build, seed 850672: check: one took 5601 us
- `tenfold`, baseline build, seed 102425: check: one took 8526 us
- `storm`, baseline build, seed 366332: check: one took 4900 us
- `tenfold`, baseline build, seed 402065: check: one took 14520 us
- `storm`, baseline build, seed 991886: check: one took 5311 us
- `tenfold`, baseline build, seed 835001: check: one took 15259 us

<!-- end -->

## 4,000 servers on separate machines

    tollgate load testing/workloads/fleet.json --shipped --user-shares 4 --checked-share 0.01 --history history.jsonl \
        --cluster cluster.toml --operator operator.key --listen 0.0.0.0:7400

Every server and watcher is [a process of the shipped role](../decisions/load.md), and users buy through four gateways. The runs were on 24 virtual AMD EPYC machines (family 26) with fresh seeds.
Replicas had two cores, of which the network's tunnels and the kernel took about half under load. [machines.md](machines.md#the-fleet) has the layout, and [the journal](../decisions/fleet.md) the causes. `81b9cd0` cannot run these.

These are of `857e098`, with the `pays-once` check and a fix to how challengers restart. That is before audits, mirrors and the signed log. **Every run ended within its limit and kept every promise.**

| Work | Goal | Measured | Result |
|---|---|---|---|
| Idle: the busiest replica's cores, over 20 s | 0.1 | 0.16 / 0.17 / 0.22 | **missed** |
| `fleet`, 2,300 purchases a second and the storm | Receipt p99 50 ms | Receipt p50 48 / 57 / 61 ms, p99 3,809 / 3,904 / 5,042. Purchase p50 0.9 / 1.3 / 2.7 s, p99 51 / 59 / 66. The first run served the full rate until the storm, about 900 a second for 70 s, and then caught up | **missed** |
| Its storm | | Verdict p99 23 / 27 / 35 s; refund p99 0.70 / 1.12 / 1.89 s | |
| `crowd` joins `fleet-light` for 50 s: 21,600 parties for 10,235 seats. One run | The excess waits, the rest are served, and it recovers | Nobody forfeited, and all were back within 8 s of its leaving. But up to 1,671 of the 4,204 lost their seats, for up to 53 s, and sales fell to about 350 a second of 500. Log time stood still for 63 s, [as it then did](../decisions/too-many-parties.md); it now [goes in rounds](../bugs/bug-C3-crowd-stops-the-clock.md). Verdict p99 23 s | **partly** |
| `storm` with nothing shared, the leader killed at the peak: verdict p99, s. One run | 3 | 3.62; refund p99 0.31; longest outage 0.30. [Three short runs](machines.md#the-storm-with-nothing-shared) took turns with `81b9cd0` | **missed** |
| A replica's peak memory in any of these, MiB | 1,024 | 741 | met |

The runs before these were of `49287ff`, on other machines, before [followers stopped hearing every dissection](../decisions/audiences.md). Each was run three times. Only the first two rows were repeated above.

| Work | Goal | Measured | Result |
|---|---|---|---|
| `fleet` | Receipt p99 50 ms | 1,600 to 1,700 a second were served before the storm, and far fewer from then on. Verdict p99 85 / 89 / 112 s. No run ended by its limit | **missed** |
| `storm` with nothing shared: verdict p99, s | 3 | 6.2 / 6.6 / 6.9 | **missed** |
| `fleet` at 1,000 a second, with 400 wrong answers | | Receipt p50 17 / 25 / 35 ms, p99 534 / 622 / 687. Purchase p50 53 / 81 / 98 ms, p99 1,165 / 1,312 / 1,684. Verdict p99 2.5 / 2.9 / 3.2 s | |
| Power cut to all five for 5 s, at 500 a second (`fleet-light`) | All back in 15 s | The slowest in 8.8 / 9.3 / 10.2 s from the first replica's answer | met |
| The same at 2,300 a second; stopped early, and not checked | | Under 10 of 4,204 were cut off 9 to 14 s after the restart. A few at a time went on losing their replica to the overload | |

In every one of those that was checked, all wrong answers fell, no right one did, and no honest party forfeited. These failed:

- All three of `fleet` missed their limit. `check` also found users charged for answers that the history lacked. [The same finding](../decisions/paying-once.md#an-overcharge-that-was-not-one) in small runs was a hole in the history, and no overcharge.
- One with `crowd` broke `guaranteed-batch`: a challenge of many answers was partly refused as busy. The judge no longer refuses any challenge so.
- One at 1,000 a second failed on the 1 ms by the clock, with a p99.99 of 1,100 us.
- Four failed `client-clocks`, by one or two processes whose clocks may have been 21 to 23 ms out. Shares now pass over such rough readings.

## On a GPU

    testing/bench/gpu.sh

`7b-shape` on one H200 (driver 580) with 16 cores of a Xeon. The script's steps were run one by one, from binaries built elsewhere: the speeds at `8170d3f` in the
dev profile, and the workloads at `4d6b11b`. A time is a median within its run, and PyTorch 2.11 ran by turns with it. [The journal](../decisions/cuda.md) has each kernel's share.

| Goal | Limit | Tollgate | bf16 PyTorch | Speed, in times PyTorch's | Result |
|---|---|---|---|---|---|
| A typical answer (1,020 + 129 tokens) replayed, root included, ms | 60 | 30.9 / 31.0 / 31.3 | | | met |
| Prefill of 1,020 tokens, ms | 0.65 times | 26.9 / 27.1 / 27.1 | 23.2 / 23.3 / 23.3 | 0.86 | met |
| A step of decoding for one run, ms | 0.9 times | 3.81 / 3.82 / 3.82 | 4.65 / 4.66 / 4.66 | 1.22 | met |
| For 16 | 0.9 times | 5.94 / 5.97 / 5.99 | 6.62 / 6.63 / 6.70 | 1.11 to 1.12 | met |
| For 64 | 0.9 times | 13.5 / 13.5 / 13.5 | 12.9 / 13.0 / 13.0 | 0.95 to 0.96 | met |
| `gpu-siege`: a GPU's answers stand against a processor's false challenges | | 4 of 4, cleared within 15.1 s; one run | | | met |
| `gpu-storm`: 250 wrong answers are settled; verdict p99, s | | 25.2 / 26.4, with seeds 77 and 31 | | | met |

In the storm the cheater and the one watcher share the GPU. The watcher has checked every answer before the challenges fall due, so the verdict time has the games and
their replays, and not that check. In all it ran 2.1 to 2.2 replays an answer, and the cheater 0.55 besides its forging. Neither has room for most of the caches.

The parties of a workload declare their GPU's speed. Of the shipped roles, [only a server with a standby does](../../docs/models.md#gpus), and the others have a processor's deadlines and cap.

## Storms

<!-- storms -->

| Trial | Runs | Verdict p99, s | Receipt p99 in the storm, ms | Replica, MiB | Log, MB | Games |
|---|---|---|---|---|---|---|
| storm | 3 full | 0.956 / 1 / 1.03 | 35.8 / 39.3 / 43.3 | 433 / 436 / 436 | 1,894 / 1,895 / 1,896 | 400,000 |
| storm, baseline | 3 full | 1.6 / 1.69 / 1.75 | 51 / 53.8 / 62.6 | 691 / 694 / 704 | 1,912 / 1,913 / 1,915 | 399,990 / 400,000 / 400,000 |
| storm-faults | 3 full | 1.45 / 1.57 / 1.64 | 54.9 / 79.6 / 192 | 417 / 425 / 428 | 1,907 / 1,909 / 1,917 | 400,000 |
| storm-faults, baseline | 3 full | 3.69 / 3.91 / 4.13 | 738 / 800 / 856 | 708 / 713 / 713 | 1,941 / 1,941 / 1,951 | 400,000 |
| held-back | 3 short | 0.931 / 1.38 / 1.38 | 20.5 / 45.9 / 60.4 | 259 / 262 / 265 | 48.8 / 49.4 / 49.6 | 400,000 |
| small-caches | 3 short | 2.76 / 3.77 / 4.64 | 22.2 / 29 / 31.7 | 240 / 241 / 246 | 50.2 / 50.3 / 50.7 | 400,000 |
| unshared | 1 short, busy | 131 | 128 | 293 | 59.1 | 397,880 |
| tenfold | 3 full | 11.8 / 12.6 / 12.6 | 258 / 278 / 391 | 666 / 703 / 736 | 2,308 / 2,308 / 2,309 | 4,000,000 |
| tenfold, baseline | 3 full | 25.9 / 26.8 / 28.5 | 390 / 620 / 660 | 1,848 / 1,856 / 1,938 | 2,332 / 2,334 / 2,334 | 4,000,000 |
| arity-2 | 3 short | 3.16 / 3.18 / 3.31 | 58.2 / 61.4 / 61.8 | 315 / 316 / 317 | 36.1 / 36.1 / 36.2 | 400,000 |
| arity-4 | 1 short | 1.86 | 53.5 | 266 | 35.4 | 400,000 |
| arity-8 | 3 short | 1.61 / 1.69 / 1.72 | 50.5 / 53.3 / 55.7 | 249 / 252 / 253 | 37.2 / 37.3 / 37.4 | 400,000 |
| arity-16 | 3 short | 1.73 / 1.78 / 1.78 | 57.7 / 58.1 / 69.6 | 242 / 250 / 251 | 40.6 / 40.7 / 41 | 400,000 |
| arity-64 | 1 short | 1.66 | 42.4 | 261 | 56 | 400,000 |

<!-- end -->

![Verdict p99 of each run](verdicts.svg)

| Trial | How it differs from `storm.json` |
|---|---|
| `held-back` | The server sends no move until all 400,000 games are open |
| `small-caches` | Each side has only 64 MiB for traces |
| `unshared` | Each watcher is a process, and replays for itself. Ordinary trade is a tenth |
| `tenfold` | 80,000 wrong answers, and so 4M games. `tenfold-1gib` leaves each side room for few whole traces |
| `arity-K` | A dissection has at most K segments |

A challenge that arrives after the verdict starts no game, so a few runs have fewer. In `unshared`, fifty replays of every
answer overload the one machine.

The floor is what the parties themselves must compute, on their 22 cores, with no judge. The first figure is the storm's,
whose traces are cached. The second comes on top when they are not.

<!-- floor -->

| The games, s | Both sides' replays, s |
|---|---|
| 0.196 / 0.232 / 0.254 | 1.05 / 1.75 / 1.91 |

<!-- end -->

## A storm at 7B

    target/release/tollgate load testing/workloads/7b-storm.json --report 7b.json

The cheater forges its 64 answers for a quarter of an hour or more, and the challenges come at half an hour. It is meant for 32 cores and 128 GiB, of which it should use about 70, and needs 7 GB of disk.
Read `verdict_s.p99`. A side's replays an answer are its share's `replayed_positions` over 73,472.

It has been run [on several machines](../decisions/load.md), with `--cache-mib 8192`. The cheater and the four watchers' one process each had 8 cores of a virtual AMD EPYC (family 26; AVX-512 with VNNI, no AMX) and 32 GiB.
Forging is slow on 8 cores, so both builds bought over 2,000 s and challenged at 2,460 s. All six runs were made at once, each on its own two machines. Every answer was overturned, and `load` found no promise broken; no history was kept.

| Seed | `857e098`: verdict p99, s | `81b9cd0` | Ratio, against a goal of 0.5 | Replays an answer, against 1.5: the server | The watchers, checks included |
|---|--:|--:|--:|--:|--:|
| 1701 | 254 | 362 | **0.70** | 0.45 | 1.49 |
| 1702 | 143 | 240 | **0.60** | 0.39 | 1.40 |
| 1703 | 178 | 252 | **0.71** | 0.39 | 1.43 |

The goal for time is **missed**, and that for replays met. Refunds took under 0.1 s. Without AMX both builds read a prompt equally fast, and [the journal](../decisions/replays-on-all-cores.md#the-full-storm) says what follows from that. It has not been run with AMX.

## A chat's later turn

    cargo bench -p tollgate-model --bench chat -- 8

times the first token after 2,300 tokens of smollm2, of which 40 are new. On a busy machine it took [0.08 s on 8 threads and 0.14 on one](../decisions/prefixes.md#results), where llama.cpp's best were 0.145 and 0.48.

## Crowds of parties

These give each party a client and connections of its own, in one process. They need a quiet machine with a dozen cores, and `ulimit -Hn` of 40,000.

    cargo bench -p tollgate-judge -- crowd     # 4,200: idle, selling, through failovers and a power cut
    cargo bench -p tollgate-judge -- excess    # 20,000, which is twice too many, and then fewer
    cargo bench -p tollgate-judge -- hogs      # 200 that flood the leader

The journal has the figures so far, for [idle parties](../decisions/idle-parties.md#measured) and for [too many](../decisions/too-many-parties.md#measured).
