# The sixth check

[The fifth check](fifth-check.md#the-repeat) again, at `e6ace2b`, by someone who wrote none of the system. Everything was run once, on virtual machines (AMD EPYC) that had
run nothing before, with its history checked. No limit, workload, fault or workload's seed was changed. Two runs and 20,000 simulated ones were added. All figures are *measured*.

**Nothing acknowledged was lost, no verdict was wrong, and no honest party forfeited. The 1 ms failed in five runs of 33**, and no other promise did.

| Runs | Passed | Failed |
|---|--:|---|
| On one machine: the same 25 | 23 | `siege`, `peak-faults` |
| [On separate machines](machines.md): the same six | 3 | The first run of `long-storm`, and both of `storm` |
| Those two of `storm` again, with each replica held to two cores of four | 2 | |
| Simulated, from seed 974,000,000 | 30,000 | |

## The five failures

| Run | Check | Readings, us | What is known |
|---|---|---|---|
| `storm` on machines of two cores, leader paused | `check-readings` | 4,571; 9,909; 18,706; 15,864; 16,837 | Expected: their like were [traced to the host](#is-the-trace-convincing) |
| The same with the power cut | `check-readings` | 11,093; 6,805; 8,285; 8,000; 16,228 | The same |
| `siege`, on one machine | `check-readings` | 1,278; 431; 1,972; 5,879; 400 | Not traced. The host had taken 11.7 s from this machine, the most of the 25. The profiled `siege` lost 0.5 s, and passed |
| `peak-faults`, on one machine | `check-time` | 1,149, on one replica | Not traced. It had been wiped, and was replaying entries that all five had once applied with no reading over 280 us. Its peers had restarted since, so none could give a second reading |
| `long-storm` on separate machines, profiled | `check-time` | 1,126, on one replica | Not traced. It came in the first 143 entries that the replica replayed after the power cut. They had counted for 500 us at most before it |

The last two are alike: a replica that has just started, replaying its log. In the last, the profile found no interrupt or stop to take off.
**So it may be our own cost**, such as a read from a cold disk, and not the host's. By the bare clock, 9 of the 25 would fail, and 7 of the 8.

Both were [reproduced afterwards](../decisions/slow-checks.md#just-after-a-start). The like of the last was ours: the first claim after a power cut reads a whole filter from the disk. The like of the other
came in 7 of 48 runs, with no fault or read from the disk in any.

## Is the trace convincing?

For the readings of 6 to 19 ms on busy machines of two cores, yes. The counts in [its first two tables](../decisions/slow-checks.md#the-storm-on-machines-of-two-cores) were worked out again from its logs, and agree,
but for the beat and the profile, which were not redone. A loop with none of our code read long about as often, which is the best evidence. And its prediction held on new machines: with two cores of four, both storms passed.

Those two still had readings of 2,076, 1,160 and 1,661 us, so one more long reading on a third replica would have failed the first. Spare cores remove the long stops, and not all long readings.
That a quota is the cause remains a guess, and the trace says nothing of the other three failures.

## A slow surge

`surge` passed, but took 371 s of its limit of 400, against 165 s before. Profiled it took 230 s against 160, and `overload` 147 s against 96. To tell the build from the machines, the first minute of `surge` was
then run with this build and with `7f46a5f`, one after the other in either order, on 22 of the machines. Each build was ahead on 11. After 54 s the median was 51,000 receipts with this one and 36,000 with the old,
and both ranged from 16,000 to about 200,000. So no slowing by the build shows, though so wide a range would hide a small one. **On a slower host `surge` could miss its limit.**

## The tests, after their tidying

The changes to `load`, `check`, `sim` and the tests since `7f46a5f` were read for anything loosened. No check, limit, timing, workload or seed was, and no test was lost. One test is narrower,
with the code that it tests: the judge's buffer no longer scans over unsaved writes, and asserts that there are none. [The promises](../../testing/promises.md) lacked one, that defence comes before sales, which had a test.

As before, some faults strike with no game open: two of three in `storm-faults`, three of four in `long-answers`, 7 of 14 in `every-fault`, and the one in `smollm2`. Each in `peak-faults` struck with 155,000 to 291,000
open, each in `long-siege` with 960 to 1,145, and each in `every-fault-in-play` with at least 20. No replica on one machine passed 539 MiB.

## A partial repeat

One failure [led to a fix](../decisions/slow-checks.md#just-after-a-start) of one line. Too few machines could be had to repeat the whole check, so **19 of the 33 runs were not made**, and one did not finish.
Among those is the profiled power cut that had shown the bug. ([The seventh check](seventh-check.md) has since made all 33.) Of the other 13, none lost anything acknowledged, had a wrong verdict or made an honest party forfeit. 10,000 simulated runs from seed 985,000,000 had no violation.

| Runs | Result |
|---|---|
| Nine on one machine; `storm` on separate machines, two cores of four, with the leader paused and with the power cut | Passed |
| `storm-faults` | Failed `check-readings`, with 1,030 to 4,966 us. It had passed above. The host took 7.5 s from its machine |
| `peak-faults` | Failed `check-readings`, with 1,418 to 2,870 us. The host took 131 s |

Neither was traced. From each of the nine that passed, the host took a second or less. At the same time both workloads were run once on another, quiet machine, with `amnesia` and `every-fault-in-play`, and all four passed.
