# The fifth check

Done by someone who wrote none of the system, but for the tighter `answered` [below](#two-checks-that-were-replaced). Everything was run once, at `3511bec`, on
virtual machines (AMD EPYC) that had run nothing before, with its history checked. All figures are *measured*. No limit, workload or seed was changed.

- **With real processes, nothing acknowledged was lost, no verdict was wrong, and no honest party forfeited.**
- **The simulator [found a bug](#a-read-that-keeps-asking-the-wrong-replicas)** in one of 10,000 runs from seed 752,000,000: a wrong answer became final.
- **[The 1 ms](#the-1-ms) failed** in 2 of 23 runs on one machine, and in 2 of 6 [on separate machines](machines.md). Nothing else did.
- **[The repeat](#the-repeat)**, after that bug was fixed, failed only the 1 ms, in the same 2 of 6.

## The workloads

Each had eight cores to itself. `overload`, `flood` and `surge` had `--judge-cores 1`. The figures are `slowest_check_us`, and then `longest_reading_us`.
In [the fourth check](fourth-check.md#the-workloads), 7 of 22 passed on new machines.

| Workload | Default | Profiled | Failed |
|---|---|---|---|
| `storm-faults` | 490; **6,512** | 542; 1,386 | `check-readings`, by default |
| `peak-faults` | **1,457**; **2,477** | | `check-time`, `check-readings` |
| `siege` | 318; 544 | 750; 1,287 | |
| `flood` | 290; 290 | 318; 318 | |
| `surge` | 419; 419 | 500; 5,756 | |
| `surge-faults` | 388; 5,498 | | |
| `cold-crowd`, profiled at arity 2 | 360; 543 | 483; 645 | |
| `overload` | 454; 454 | | |
| `long-storm` | 480; 906 | | |
| `accomplices` | 270; 4,775 | | |
| `last-moment` | 279; 279 | | |
| `long-answers` | 136; 136 | | |
| `amnesia` | 423; 611 | | |
| `every-fault` | 216; 216 | | |
| `every-play` | 175; 175 | | |
| `two-faced` | 387; 387 | | |
| `smoke` | 146; 146 | | |
| `smollm2` | 117; 117 | | |

`surge-faults` overturned all 360 of its wrong answers. Its watchers replayed all 602,000 and never said that they were behind, so it did not try [what they do then](../decisions/watching.md).
`surge` ended after 137 s, and 189 s when profiled, and its longest ordinary receipts took 3.2 and 7.5 s.
No replica passed 534 MiB.

Some faults still strike when no game is open: the pause and the second loss in `storm-faults`, all in `long-answers`, the one in `smollm2`, and 10 of 14 in
`every-fault`. So **`long-answers` did not restart a besieged server**, which is what it is for. Each of the six in `peak-faults` struck with 111,000 to 223,000 games open.

## A read that keeps asking the wrong replicas

`tollgate sim --seed 752008662 --runs 1` broke soundness. The only watcher lost power for 2 s. Just after it came back, it and two followers could hear the leader but not
send to it. Those followers still pulse, so they look good to a client. Each holds a read for 2 s, and then turns it away.

`Client::query` then takes the next follower by a turn that all the client's work shares, and forgets who refused. Its log has refusals from those two at 11.6, 13.6,
15.6 and 17.6 s, while two others could have answered. The watcher saw no answer for 7.4 s, and by then a window of 10 s had all but closed. It was cut off for only 2 s of its allowance of 6.

The bug is older than the fixes since the fourth check: the build from before them fails the same seed, where the watcher *loses a game* by timeout, presumably for the same reason.
It takes a one-way partition and windows of seconds, and 20,000 runs of the fourth check did not meet it. It was fixed in `eb5bc5c`: see [bugs](../bugs/bugs.md), and [the repeat](#the-repeat).

## The 1 ms

| Run | Each replica's longest reading, us |
|---|---|
| `storm-faults` | 1,034; 1,302; 6,512; 2,186; 458 |
| `peak-faults` | 1,457; 2,477; 587; 1,853; 2,070. The first counted for `check-time` too |
| `storm` on separate machines, leader paused | 7,584; 12,053; 7,172; 1,727; 6,011 |
| The same with the power cut | 4,350; 3,291; 16,201; 8,423; 12,621 |

None of these readings was traced. The machines still bill a first touch as before: a C loop over 2 GiB had 11 stores of over 1 ms on each of two. So the
[reserve of touched pages](../decisions/slow-checks.md#a-reserve-of-touched-pages) does seem to work on one machine, where 13 of 22 had failed. **It has not helped the storm on separate machines**,
which failed twice, as it did both times before. All eight profiled runs passed, one at exactly 1,000 us. By the bare clock, 7 of the 23 would fail, and all 6 on separate machines.

## Two checks that were replaced

**`answered`.** The old check was wrong: it called a batch dropped that was only behind its sender's own, and the promise allows delay. But
[its replacement](../decisions/admission.md#a-session-that-is-far-behind) was not as strict. A replica could starve a batch for the whole run, and answer it once the load had stopped.
Now a batch has its 10 s from when it is overtaken or reaches the front of its stream. Each bug was planted in a real replica, for one batch of a 20 s run:

| One batch is | Old | Replacement | Now |
|---|---|---|---|
| Dropped in mid-run | Caught | Caught | Caught |
| Dropped in the last 4 s | Missed | Caught | Caught |
| Dropped in a surge | Missed | Caught | Caught |
| Held from 4 s until the load stops | Caught | **Missed** | Caught |

**The backlog under pruning.** The old check was wrong: it looked for an answer by its tokens, which are meant to go. The new one is the same where nothing is due to be pruned,
and otherwise wants the very receipt, and a retention that has run out. Two bugs were planted in real replicas, with a backlog of 30,000: tokens pruned before their time, and one pruned answer
forgotten that was not in the history's sample. It reported 30,000 gone, and 1. With no bug it passed.

## The repeat

Everything was run once more at `7f46a5f`, which has [the fix](../bugs/bugs.md), on new machines, by someone else who wrote none of the system.
**Nothing acknowledged was lost, no verdict was wrong, and no honest party forfeited.**

| Runs | Passed | Failed |
|---|---|---|
| On one machine: the 23 above, and two new workloads | 25 | |
| [On separate machines](machines.md) | 4 | 2: `check-readings`, in both runs of `storm` |
| Simulated, from seed 863,000,000 | 10,000 | |

In those two, the replicas' longest readings were 9,459; 6,338; 7,973; 11,617; 9,474 us with the leader paused, and 10,769; 9,384; 9,134; 8,323; 14,749 with the power cut.
None was traced then; their like were [later, to the host](../decisions/slow-checks.md#the-storm-on-machines-of-two-cores). The fix has nothing to do with the 1 ms, so that `storm-faults` and `peak-faults` passed this time is presumably chance; the latter read 917 us.
By the bare clock, 5 of the 25 would fail, and 5 of the 6. The C loop had 12 and 13 slow first touches.

One goal was missed: with 80 ms between sites, a paused leader stopped receipts for 1.66 s, against 1.5 s. The election took two terms.
The longest ordinary receipt in `surge` took 12.0 s, and 9.2 s when profiled, against 3.2 and 7.5 s before; in `surge-faults`, 11.2 s against 6.2. One run each cannot say whether that is noise.

**Seed 752008662 passes, but that shows nothing.** It also passes if the follower asks its question and never says that it is overdue, presumably because the new
messages shift the schedule. The evidence for the fix is judge `followers_that_hear_the_leader`, which does fail then.

### Faults with games open

`long-answers` and `every-fault` are as they were. Two new workloads have the same faults, and cheats that move at the last moment. They were tried three times at
about `3511bec`, and passed each time. After the first, `long-siege` had its faults put 15 s later, because hardly a game had got past its first round.

| `long-siege`: 40 right answers of 708 to 1,953 positions | Games open on them | Of those, past a pick |
|---|--:|--:|
| Their server killed | 950 | 214 |
| Restored | 1,040 | 321 |
| The leader killed | 1,100 | 357 |
| The server wiped | 1,135 | 378 |

After the wipe the server made 173 more moves on the 38 answers that were under attack, and all 40 stood. Each of the 14 faults of `every-fault-in-play` struck with
20 to 472 games open. In both, most of the open games were presumably waiting for a cheat, and not for the party that was hit.
The second loss and the pause in `storm-faults` still find no game open.
