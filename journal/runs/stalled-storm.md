# The stalled storm on the tree: 104 s, where 80 was the goal

`storm-stalling.json` has 8,000 wrong answers whose server makes every move at the last moment. Three runs of each build, by turns, on a quiet 32-core machine:

| | Verdict p99, s | Log, MB | The parties' processor time, s | A replica's memory, MiB |
|---|---|--:|---|---|
| `4071d756` | 124.4, 124.3, 124.1 | 61 | 190, 214, 194 | 356 to 363 |
| `de80e7ad` | 104.3, 104.3, 104.1 | 49 | 169, 197, 176 | 386 to 393 |

Every lie fell in all six. The old build's second run failed the rule on the clock's readings, while its host was busy.

The prompt storm gained nothing. With no backlog and cut to 48 s, its p99 was 2.01, 1.98 and 1.93 s at `4071d756`, and 2.06, 2.62 and 2.03 s at `7ed9e07a`, by turns.
An emulation had promised a seventh from fewer moves, and as much from fingerprints. It is not profiled. Suspects are the rules' 29 µs a game for 20, and that a challenger now computes a dissection besides its pick.

The same benchmark gave a gateway's overload 110 s. `4071d756` kept 14, 18 and 14% of its best goodput. The newer build's run had not ended by then, in any of three, so its share is unknown. It was 61 to 77% before servers had queues.

## Why half the moves is not half the time

The guess was that a staller's six windows would become three. They become four: with six rounds the challenger dissects last, and the server must still pick the step.
And half of the time is not windows at all. By the deadline formula (calculated, and fitted only in the margin):

| Part | Before, s | Now, s |
|---|--:|--:|
| The allowance, once | 30 | 30 |
| Delivering 8,000 first moves at the rate that an overloaded judge guarantees | 10 | 10 |
| The same again, since a server that was really cut off would still be that far behind | 10 | 10 |
| Response windows | 60 | 40 |
| What is left: each window's margin for a crash and the longest move, and the challengers' own moves | 14 | 14 |

So the allowance and four windows, with their margins, come to over 80 s, with one answer or with 8,000.

## What could close the gap

Only the first is built. The gains are calculated.

| | Gains, s | Cost |
|---|--:|---|
| Allow for each move's own size, and not the widest | 2 to 3 | Little. No move counts for less than 1,024 bytes |
| Five rounds, by an arity of about 150 | Less than 0 | It saves a window of 13 s, and each delivery grows from 10 s to over 20 |
| Count what is behind net of the response window | 10 | An honest server could lose if its whole window went on a stall |
| Guarantee a party ten times the rate of moves | 18 | Moves must first be that much cheaper for the judge |
| Let one round span a phase's end, so that five rounds do at arity 64 | 13 | A move that must run a node's VM for many nodes at once |

Only the last two together reach 80 s. The first of them needs a faster judge.

**The guaranteed rate stays at 800 moves a second.** A leader of two cores [takes about 45,000](../decisions/storm-judge.md#what-still-binds), which is the guarantees of some 55 parties. At ten times the rate, six stakes would slow the clock.
It would also gain less than the table says: a staller declares the least speed that the horizon allows, so computing would take the place of delivery in its schedule.

## Two fault workloads, by turns

`flood` and `peak-faults` had failed on a crowded machine, with stuck purchases and with 471 honest timeouts. So `4071d756` and `c78a0cbe` ran each three times with `--history`, on 32 cores of their own.
The limits of 70 s and 160 s were too tight, and cut four runs off before their reports, after every contested answer was settled.

| | Reports, old and new | Violations in them | Verdict p99, s, old | New |
|---|---|---|---|---|
| `flood` | 2 and 2 | 0 | 0.65, 0.71 | 0.42, 0.72 |
| `peak-faults` | 3 and 1 | 0 | 75.9, 71.7, 73.9 | 71.7 |

The new build took 16 to 35% more processor time, though the host was busier in two of its runs. In those the flood was slow: one had a purchase p99 of 20 s for the old 10, and one took 60 s to settle for the old 24.
