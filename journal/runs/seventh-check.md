# The seventh check

[The sixth check](sixth-check.md) again, in full, at `9b1ad2b`, by someone who wrote none of the system. Each of its 33 runs was made once, on virtual machines (AMD EPYC) that had
run nothing before, with its history checked. No limit, workload, fault or workload's seed was changed. All figures are *measured*.

**Nothing acknowledged was lost, no verdict was wrong, and no honest party forfeited. The 1 ms failed in ten runs of 33**, against five before, and no other promise did.

It was [repeated](#the-repeat) after each of two later changes. **At `7370351`, twelve runs of 33 failed: eleven on the 1 ms, and a `flood` in which the judge all but stopped for 200 s.** Again nothing was lost.
Until that section, the figures are those of `9b1ad2b`.

| Runs | Passed | Failed |
|---|--:|--:|
| On one machine | 20 | 5 |
| [On separate machines](machines.md) | 3 | 5 |
| Simulated, from seed 1,096,000,000 | 30,000 | |
| Added: the short tenfold storm, with and without faults | | 2, on the 1 ms alone |
| Added: parties that are short of memory | 3 | |
| Added: [14 million pending](capacity.md#14m-answers-pending), which keeps no history | 1 | |

## The failures

*Taken* is the processor time that the host took from the machine, or from each replica's, in all the time that it was up.

| Run | Check | Readings, us | Taken, s | What is known |
|---|---|---|---|---|
| `long-storm` at 80 ms, profiled | `check-time` | 1,013 and 1,510, on two replicas | 1 to 6 | [After its power cut](#after-a-power-cut), and probably ours |
| `storm` on machines of two cores, leader paused | `check-readings` | 6,939 to 12,399 | 3 to 7 | Their like were [traced to the host](../decisions/slow-checks.md#the-storm-on-machines-of-two-cores) |
| The same with the power cut | `check-readings` | 6,804 to 12,805 | 3 to 7 | The same |
| That on two cores of four | `check-readings` | 2,657; 1,301; 1,321 | 0.4 to 3 | Not traced. Its first failure |
| `long-storm` at 80 ms, default tick | `check-readings` | 1,193 to 3,074, on four | 3 to 6 | Not traced. Its first failure |
| `surge-faults` | `check-time` | 2,215, on one replica | 1 | Not traced. It was catching up from an old disk, after all five had restarted, [as in the last check's `peak-faults`](../decisions/slow-checks.md#just-after-a-start) |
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

The run that had shown [the filter's bug](../decisions/slow-checks.md#just-after-a-start) passed, with 1,000 us, which is the limit. But the other profiled power cut failed, on two replicas, within 2 s of their start and while
they replayed their logs. The profile found nothing to take off the 1,510 us.

So `long-storm` was run three times more, profiled, with 14 power cuts in all, and `perf` recorded what the rules' thread read in each of the 70 starts. One of those runs failed, with 1,250 us after a cut. Nothing else failed in them.

- **The filter is no longer read.** No read asked for over 61 KB, where that one was 157 to 182.
- **Slow checks go with cold reads.** At 80 ms, the 20 starts that read from the disk over 120 times had slowest checks of 335 to 1,250 us. The 30 that did so under 20 times had 133 to 500.
- **I blamed the kernel's reading ahead, and could not show it.** In the start that failed, two reads of 5 and 7 KB each made it fetch about 2.5 MiB, and took 783 and 711 us. But with reading ahead cut from 2,560 KiB
  to 16 on three replicas of five, their slowest checks in the two busy starts were 482 to 823 us, and the other two's 406 to 643.

`perf` did not show which check was the slow one. It is probably a check that makes several reads from a cold disk. [A later change](../decisions/slow-checks.md#a-cold-disk) is aimed at that.

## What was added

**The short tenfold storm** overloads a machine of eight cores, and [could leave honest users waiting for ten minutes](../decisions/paying-once.md#asking-the-judge-too-early). It now ended in 83 s. With the leader killed, a follower paused and then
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

No replica came near 1 GiB but in the tenfold storm. Several runs take more than they did, presumably for [the larger checkpoints](../decisions/dispute-memory.md#a-checkpoint-in-every-round).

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

Nothing in a test, check or workload has been loosened since `d127815`. [The promises](../../testing/promises.md) lacked number 91, which had its tests. By reading, and not run: the parties' budgets heed a container's
limit on memory, but not one on their own service alone.

As before, some faults strike with no game open: one of three in `storm-faults`, three of four in `long-answers`, 10 of 14 in `every-fault`, the last in `accomplices` and in `cold-crowd`, and the one each in `smoke` and `smollm2`.
Each in `peak-faults` struck with 148,000 to 294,000 open, each in `long-siege` with 958 to 1,143, and each in `every-fault-in-play` with at least 18.

## The repeat

All 33 runs were made again, once each and on fresh machines, at `7370351`, where a replica [reads its state's files at its start](../decisions/slow-checks.md#a-cold-disk). They were made once more at `b888c8e`, where an heir
also kept the lead for a minute. That did not help, and was taken out, so the code is again that of `7370351`. Neither change loosened a test. **In no run was anything acknowledged lost, a verdict wrong, or an honest party made to forfeit.**

| Failed | At `7370351` | At `b888c8e` |
|---|---|---|
| Of 25 on one machine | 7 | 4 |
| Of eight on separate machines | 5 | 5 |
| Of 30,000 simulated, from seeds 1,207,000,000 and 1,318,000,000 | 0 | 0 |
| Added: six more of the profiled `flood` | | 2 |

| Run | At `7370351`: check, and readings in us | At `b888c8e` |
|---|---|---|
| `flood` | | **Missed its limit**; `rounds`; `check-readings`, to 2,170 |
| `flood`, profiled | **Missed its limit** | Passed, but two of the six added missed it, and failed `rounds` |
| `siege` | `check-readings`, to 1,433 | |
| `siege`, profiled | `check-time`, 3,993 on one replica | |
| `storm-faults`, profiled | `check-time`, 1,250 on two, while the backlog was filed | |
| `surge-faults` | `check-time`, 1,612 on one, while it rejoined after a kill | |
| `surge` | `check-readings`, to 3,179 | |
| `long-storm` on one machine | `check-readings`, to 3,113 | |
| `peak-faults` | | `check-time`, 1,739 on one, just after its disk was wiped |
| `cold-crowd`, profiled | | `check-time`, 6,843 on three, before the workload began |
| `accomplices` | | `check-readings`, to 3,160 |
| `long-storm` with partitions, profiled | `check-time`, 1,250 on one, 23 s after the restart from its power cut | |
| `long-storm` at 80 ms, default tick | | `check-readings`, to 6,340 |
| `storm` on machines of two cores: paused; power cut | `check-readings`, to 14,971; 14,724 | To 21,358; 16,732 |
| Those on two cores of four | `check-readings`, to 2,197; 2,582 | To 3,298; 12,122 |

None of these long readings was traced. At `7370351` the host took under 5 s from each failed run on one machine, but for the unprofiled `siege`, which lost 22.

### The flood

`flood` has all five replicas on one core. At `7370351` its leader gave way ten times, eight of them in 28 s, and log time gained under 2 s between the 6th second and the 208th. Then it recovered, too late:
7,118 purchases were never delivered. The host took under a second. Its history passed every check. No replica restarted, so the reading of files had no part in it.

At `b888c8e` three floods of eight stalled in the same way, after one hand-over and a second a minute later, and did not recover. They left 7,800 to 14,600 purchases undelivered, and 163,000 to 314,000 games open at the limit,
which fails `rounds`. **All four floods in which the lead moved failed, and the six in which it did not passed. [This is not fixed](../decisions/stuck-replicas.md).**

So the unprofiled `flood` was run 20 times more, with one `operator hand-over` in about its seventh second, and no histories. These change no verdict above.

| Build | Passed, after s | Missed the limit of 240 s |
|---|---|--:|
| `7370351` | 82, 101, 208 | 7 of 10 |
| A trial, in which a client hangs up on a line that it has left with a backlog | 62, 119, 128, 182 | 6 of 10 |

**One change of leader is usually enough.** The four runs in which the lead moved no more all passed. In the 13 that failed, leaders then gave way 9 to 56 times. None had a forfeit or a wrong verdict.

### Did reading the files help?

**It ends the cold reads, where the state is small.** A profiled `long-storm` at 80 ms had its power cut four times under `perf`. It was then stopped, so its history was not checked.

| In a start after a power cut | At `9b1ad2b` | At `7370351`, 20 starts |
|---|---|---|
| Times that the rules' thread read from the disk | Over 120 in 20 starts of 50 | None, in 730 to 1,965 reads |
| Slowest check, us | 133 to 1,250 | 140 to 575 |

In the four profiled runs that have a power cut, no check took over 1 ms while a log was replayed. But the old build failed in few starts too, so these do not prove that it cannot. `surge-faults` still
failed just after a kill, which leaves the files cached.

It makes a start slower. These are one run each, on different hosts.

| Seconds from the restart | At `9b1ad2b` | At `7370351` | At `b888c8e` |
|---|---|---|---|
| To the first receipt after a power cut: `long-storm`; at 80 ms | 1.1; 2.7 | 1.5; 2.4 | 1.7; 3.3 |
| `storm`, with two million pending: on two cores; two of four | 1.6; 1.3 | 1.6; 2.2 | 2.0; 3.2 |
| Until a follower answers, with 14 million pending; the limit is 5 | 1.0, 1.3, 1.5 | 3.0, 3.8, 3.0 | |

That last run passed, with a peak of 437 MiB and refills of 60 to 69 s. Its restarts grew by about 2 s, and the reading is allowed one; the rest is not explained. In the other runs no replica took over 727 MiB.
