# The seventh check

[The sixth check](sixth-check.md) again, in full, at `9b1ad2b`, by someone who wrote none of the system. Each of its 33 runs was made once, on virtual machines (AMD EPYC) that had
run nothing before, with its history checked. No limit, workload, fault or workload's seed was changed. All figures are *measured*.

**Nothing acknowledged was lost, no verdict was wrong, and no honest party forfeited. The 1 ms failed in ten runs of 33**, against five before, and no other promise did.

| Runs | Passed | Failed |
|---|--:|--:|
| On one machine | 20 | 5 |
| [On separate machines](../docs/machines.md) | 3 | 5 |
| Simulated, from seed 1,096,000,000 | 30,000 | |
| Added: the short tenfold storm, with and without faults | | 2, on the 1 ms alone |
| Added: parties that are short of memory | 3 | |
| Added: [14 million pending](../docs/capacity.md#14m-answers-pending), which keeps no history | 1 | |

## The failures

*Taken* is the processor time that the host took from the machine, or from each replica's, in all the time that it was up.

| Run | Check | Readings, us | Taken, s | What is known |
|---|---|---|---|---|
| `long-storm` at 80 ms, profiled | `check-time` | 1,013 and 1,510, on two replicas | 1 to 6 | [After its power cut](#after-a-power-cut), and probably ours |
| `storm` on machines of two cores, leader paused | `check-readings` | 6,939 to 12,399 | 3 to 7 | Their like were [traced to the host](slow-checks.md#the-storm-on-machines-of-two-cores) |
| The same with the power cut | `check-readings` | 6,804 to 12,805 | 3 to 7 | The same |
| That on two cores of four | `check-readings` | 2,657; 1,301; 1,321 | 0.4 to 3 | Not traced. Its first failure |
| `long-storm` at 80 ms, default tick | `check-readings` | 1,193 to 3,074, on four | 3 to 6 | Not traced. Its first failure |
| `surge-faults` | `check-time` | 2,215, on one replica | 1 | Not traced. It was catching up from an old disk, after all five had restarted, [as in the last check's `peak-faults`](slow-checks.md#just-after-a-start) |
| `storm-faults` | `check-readings` | 2,661 to 4,893 | 37 | Not traced |
| `peak-faults` | `check-readings` | 1,025 to 3,259 | 7 | Not traced |
| `surge` | `check-readings` | 1,093 to 2,637, on four | 3 | Not traced |
| `long-storm` on one machine | `check-readings` | 2,832; 1,211; 1,251 | 2 | Not traced |
| Added: tenfold | `check-readings` | 1,022 to 3,149 | 10 | Not traced |
| Added: tenfold with faults | `check-readings` | 1,239 to 2,502 | 8 | Not traced |

By the bare clock, 13 of the 25 would fail, and all eight. The profiled `surge` passed, but took 367 s of its limit of 400; the host took 34 s.

## The build, or the hosts?

Three of the workloads that failed were then run with this build and with `1035473`, one after the other in either order, on eight machines each. They change no verdict above.

| Runs of eight that failed the 1 ms | Old | New | A replica's peak, MiB: old | New |
|---|--:|--:|---|---|
| `peak-faults` | 4 | 3 | 416 to 471 | 419 to 495 |
| `storm-faults` | 4 | 6 | 448 to 469 | 455 to 472 |
| `surge-faults` | 4 | 7 | 457 to 502 | 546 to 642 |

No other promise failed in the 48. The old build failed half the time, so these hosts explain much of the rise. But five machines failed only with the new build, and one only with the old.
**That is too few to show that the new build is worse, or that it is not.**

## After a power cut

The run that had shown [the filter's bug](slow-checks.md#just-after-a-start) passed, with 1,000 us, which is the limit. But the other profiled power cut failed, on two replicas, within 2 s of their start and while
they replayed their logs. The profile found nothing to take off the 1,510 us.

So `long-storm` was run three times more, profiled, with 14 power cuts in all, and `perf` recorded what the rules' thread read in each of the 70 starts. One of those runs failed, with 1,250 us after a cut. Nothing else failed in them.

- **The filter is no longer read.** No read asked for over 61 KB, where that one was 157 to 182.
- **Slow checks go with cold reads.** At 80 ms, the 20 starts that read from the disk over 120 times had slowest checks of 335 to 1,250 us. The 30 that did so under 20 times had 133 to 500.
- **I blamed the kernel's reading ahead, and could not show it.** In the start that failed, two reads of 5 and 7 KB each made it fetch about 2.5 MiB, and took 783 and 711 us. But with reading ahead cut from 2,560 KiB
  to 16 on three replicas of five, their slowest checks in the two busy starts were 482 to 823 us, and the other two's 406 to 643.

`perf` did not show which check was the slow one. It is probably a check that makes several reads from a cold disk. **This is not fixed.**

## What was added

**The short tenfold storm** overloads a machine of eight cores, and [could leave honest users waiting for ten minutes](paying-once.md#asking-the-judge-too-early). It now ended in 83 s. With the leader killed, a follower paused and then
the leader paused, at 0.2 to 1.1 million open games, it ended in 105 s. All 80,000 answers were overturned each time, and the slowest ordinary purchase took 14 and 40 s.

**Little memory.** The parties were shown a false `/proc/meminfo`, so that their budgets bound. They had all the memory that they really needed, so this shows that they keep their promises
within the budgets, and not that the budgets are enough. No replica reads that file.

| Workload | Memory shown | Replays | With all the memory |
|---|---|--:|--:|
| `long-siege`: a party may hold one context, and some answers nearly fill that | 2 MiB | 5,901 | 295 |
| `amnesia` | 512 KiB | 21,418 | 9,967 |
| `smollm2-storm` | 64 MiB | 3,254 | Not run |

In `long-siege` a purchase's p99 rose from 0.07 s to 2.4.

## Memory

No replica came near 1 GiB but in the tenfold storm. Several runs take more than they did, presumably for [the larger checkpoints](dispute-memory.md#a-checkpoint-in-every-round).

| Run | A replica's peak, MiB | In the sixth check |
|---|---|---|
| Tenfold; with faults | 804; 765 | |
| `siege`; profiled | 694; 664 | 533; 538 |
| `overload` | 603 | 485 |
| `surge-faults` | 578 | 478 |
| `peak-faults` | 482 | 464 |
| `storm-faults`; profiled | 447; 457 | 465; 471 |
| `surge`; profiled | 440; 384 | 393; 372 |
| `cold-crowd`; profiled, with arity 2 | 298; 414 | 276; 303 |
| `long-storm` | 403 | 397 |
| `flood`; profiled | 330; 325 | 355; 318 |
| The other eleven on one machine, and the three with little memory | 115 to 178 | 115 to 178 |
| The eight on separate machines, in order, but for two replicas that were destroyed | 429, 437, 458, 492, 444, 381, 445, 373 | |
| 14 million pending | 456 | |

## The changes, read

Nothing in a test, check or workload has been loosened since `d127815`. [The promises](../docs/promises.md) lacked number 91, which had its tests. By reading, and not run: the parties' budgets heed a container's
limit on memory, but not one on their own service alone.

As before, some faults strike with no game open: one of three in `storm-faults`, three of four in `long-answers`, 10 of 14 in `every-fault`, the last in `accomplices` and in `cold-crowd`, and the one each in `smoke` and `smollm2`.
Each in `peak-faults` struck with 148,000 to 294,000 open, each in `long-siege` with 958 to 1,143, and each in `every-fault-in-play` with at least 18.
