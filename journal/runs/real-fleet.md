# The whole target, with nothing shared

**The question.** Do five replicas of two cores and 1 GiB take 2,300 real purchases a second from 4,000 servers, beside 200 watchers, a storm and a lost leader? Do they keep every acknowledged token
when all five lose power, and when a region is cut off?

One machine cannot say. An answer of `micro` costs about 60 ms there, so the target's sales need 140 cores, the watchers' samples 280, and the storm's replays 530 more. It also cannot lose power.

**The answer.** Nothing acknowledged was lost, and no replica passed 835 MiB. The rate and the times are missed by far, and every run failed by the driver's rules.

Each figure is from one run, on virtual machines of eight cores with shared hosts. Processors differ between machines, and traffic goes through tunnels on their own cores.
Each replica was pinned to two cores, and its memory was measured, not capped. Every run had 4,000 servers, 200 watchers and eight gateways as processes. Small servers had 16 MiB of cache.
The build was `2c0149db` with the changes of [fresh-seeds](fresh-seeds.md) and [storm-pipeline](../decisions/storm-pipeline.md).

| | `real-fleet`, unchanged | Three regions, one cut off | Power lost, then two disks |
|---|---|---|---|
| Machines | 113 | 42 | 42 |
| Purchases a second, offered | 2,300 for 600 s | 1,000 for 68 s | 2,300 for 70 s |
| Served | 1,550 at best, then about 900, and under 50 at the end | About 1,000 | 1,500 at best |
| Receipt p50 and p99, ms | 30 to 60, and 170 to 1,300, before 300 s | 550 and 4,800 | 62 and 2,700 |
| Lies overturned | 2,730 of 8,000 by the limit | All 400, p99 10.1 s | All 400, p99 26.5 s |
| Wrong verdicts and honest forfeits | 0 | 0 | 0 |
| Acknowledged, and all found again | 731,985 | 71,898 | 168,866 |
| Tokens read back | 10,637, as most were pruned | All | All |
| History | None kept | Held, but a share did not hand over its last notes | Held, but for `client-clocks`: 20.4 ms, of 20 |
| Longest outage, s | Some purchases never ended | 2.6 | 4.0 |
| Longest freeze of log time, s, of 5 | 10.6 | 15.9 | 17.4 |
| Largest replica, MiB | 835 | 714 | 762 |

The two shorter runs had a storm of 400 lies with ten challengers each, watchers who checked 0.1%, and an hour's retention. Their faults struck as the challenges fell due. After each, the five hashes agreed.

## `real-fleet`

- **The busiest server did not fit its machine.** It gets 11% of purchases, or 260 a second, at over 40 ms each. Its eight cores were full. By reading, its purchases then fill the 1,000 places of each share of users, and all others wait behind them.
  So 900 a second is that server's limit, and not the judge's. The arithmetic was known beforehand, and the hope that batching would cover it was wrong. Give it 24 cores.
- **The leader was never killed.** That was to happen once games had piled up. The storm's answers were bought minutes late and a few at a time, so 2,000 games were never seen open. The goal for verdicts is not tested.
- **From about 310 s, log time ran at 0.1 to 0.3 of its pace, with no fault, and never recovered.** The reason was `follower_lag`, after some 10 s each of `port_unreachable` and `port_crowded`. It lasted even at under 50 purchases a second.
  The median receipt stayed under 60 ms, but the p99 of some two seconds reached 41 s. This is open as RF1, and has no test.
  Each follower's connections were already charged about 470 MiB at 290 s, against the leader's 41. When the challenges fell due, followers began to close bonded parties' connections for want of memory.
  Their handshakes went from under 40 a second to 200 or 300, and stayed there, with the charge at 473 to 482 MiB. What holds that charge is the first thing to find.
- The last minutes say little. The users' machines were at 84 to 94% of their memory by 360 s, with an overdue purchase holding its prompt.

## What the judge sustains

An earlier run of `cb8e3b5e` raised the rate in steps of 14 to 40 s, with no storm and 0.1% checked. Its replicas had two cores of four, and one lost half its machine to the host.

| Offered | Served | Receipt p50, ms | Worst p99 of 2 s, ms | Pace of log time | Busiest replica, cores |
|--:|--:|--:|--:|--:|--:|
| 0 | | | | 1.0 | 0.57 |
| 400 | 400 | 26 | 130 | 1.0 | 1.1 |
| 800 | 800 | 33 | 560 | 1.0 | 1.3 |
| 1,500 | 1,500 | 72 | 960 | 0.95 | 1.5 |
| 2,300 | 2,050 | 240 | 6,500 | 0.1 to 0.6 | 1.6 |

A follower's thread for parties took 0.6 of a core, consensus 0.25 and flushes 0.17. The kernel had 38%, and no function of ours 2%. Nearly every claim is a batch of its own. The run met its limit with purchases stuck, some by X45.

## The faults

**Regions.** The replicas were two, two and one, with 150 ms between any two regions and from each to the parties. The leader's region was cut off for 20 s. Another led within about 2 s.
Log time then stood still, for `port_crowded` and `slow_commits`, while sales went on. Before the cut the median receipt took 490 ms, which is 3.3 round trips.

**Power.** All five lost their unflushed writes, and served again 3 s after their restart. About 9 s later the leader and a follower lost their disks. They followed after 14 s, and had fetched 45,818 answers' tokens after 37 s.
The busiest server's queue lasted until 280 s, so 1,233 answers were still pending at the limit of 300.

## On one machine

Neither workload has passed, and neither was run again on the final code. The machine was compiling too, and X45 was open.

| | Result |
|---|---|
| `real-market`, with its limit cut to 75 s | Its parties had 12 cores and starved: 19,956 receipts, and 386 of 400 verdicts |
| `regions`, first run | It ended, and was stopped while reading back |
| `regions`, second run | 15 purchases never ended. Median purchase 3.9 s, verdict p99 38 s, and log time at half its pace |

The half pace needed no fault. A tick was held back by the age of the oldest in flight, so a commit that took 20 ms over a ping drained them all. That is fixed, and the run on three regions kept 0.9 to 1.0 before its cut.
Reading tokens back now has 64 queries in flight, and not 8: 71,898 answers took 66 s at 150 ms.

## Also open

- **RF2. Streamed purchases are slow under load.** Their median first token took 16.5 s in the run of steps, where the median of all purchases took 0.5 s; and 4.2 s against 1.3 s between regions. They also carry an idempotency key. The cause is not known.
- A follower counts its trip to the leader as waiting, which leaves 100 ms of the 250 before a session's credit shrinks. That is known by reading, and may be why `regions`' surge fell behind.

## A wrong guess

That the half pace came from pushes whose base the receiver lacked. With `repeat_share` 0 and 0.33 the pace was the same, and replicas fetched under 1% of payloads.
