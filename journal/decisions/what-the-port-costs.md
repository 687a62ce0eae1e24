# What the parties' port costs, and how it bears load

**Current.** It follows [lines](lines.md) and [bundles](bundles.md). The goals for processor time are missed, and the storm has not been timed with the one change that was made for it.

## Where the `parties` thread's time goes

These are shares of its samples at all five replicas, or at the fullest follower for `watchers-4000`. The build was the optimised debug one, on a crowded machine where the runtime had four workers. That inflates the first row, and `watchers-4000` got only about half of its claims through.

| % | The storm | A quarter of it, with 50 separate watchers | `watchers-4000` | The same, idle |
|---|--:|--:|--:|--:|
| Parking and waking | 30 | 23 | 14 | 26 |
| Writes to sockets, with loopback's delivery | 6 | 14 | 16 | 20 |
| Reads and TLS | 9 | 9 | 17 | 13 |
| Lines, the loop and the memory budget | 9 | 12 | 18 | 19 |
| Events, the feed and protobuf | 14 | 13 | 8 | 2 |
| Batches, outcomes and admission | 10 | 7 | 8 | 1 |
| The clock and presence | 2 | 3 | 7 | 7 |

No function of the port's own has 3%. The largest items are first touches of a connection's state, which is cold at each turn.

## The storm: events in Borsh

A storm has about 1,300 batches, so nothing that a line does for each message can matter. That rules out the first of [the three guesses](lines.md#what-it-gains) at why lines might have slowed it. Its events are the one cost that grows with the games, and they fall on the two replicas that serve the cheater and the watchers.

Each key in an event was an allocation, and so were its encoding and its place in a cache of encodings. On a line, events now travel in Borsh, and the cache is gone. Notes stay in protobuf, where they take two thirds of the bytes. The line's name has the rules' version, so a party of another release falls back to gRPC.

**The cost.** A gRPC subscriber's events are now encoded for it alone. The cache [had shown no gain](fleet.md) on separate machines.

**Not measured.** Lines, lines with Borsh, and gRPC each ran three storms by turns. The script stopped each before the count of games, and then lost its figures. So whether lines slowed the storm is still not known.

## Runs on a quiet 32-core machine

Release builds without LTO had the first form of the beat, and two cores for a replica. `far-latch` ran on nine other cores throughout. Each run was stopped before its answers were read back, and kept no history. **Each row is one run.** All but the first had this entry's changes, and [the patch below](#a-window-of-claims-that-follows-the-judges-rate).

| Workload | Receipt p50, p99, ms | Least pace | The fullest follower, ms a second: in all, and its `parties` | Goal |
|---|--:|--:|--:|---|
| `watchers-4000` for 12 s, before | 23, 50 | 1.00 | 1,197, 361. Idle: 132, 75 | |
| The same, after | 24, 54 | 1.00 | 1,172, 348. Idle: 141, 76 | 30 ms; 800; idle 100. **Missed** |
| With a third of each replica's cores taken | 36, 70 | 1.00 | 1,074, 308 | 200 ms and 0.95. Met |
| Its 4,200 parties, with two followers lost after 4 s of 16 | 25, 180 | 0.99 | 1,377, 568 | They fit, in 488 MiB. The p99 includes the failover, and **misses** 50 ms |
| 10,000 claims a second for 4 s, and 20,000 for 6 | 3,400, 15,200 | 0.75 | | See below |

The other work was a process on each core that computed for 1 ms in every 3.

Under overload the judge took 7,200 to 7,900 claims a second for 10 s, 5,000 for the next 2, and then 9,600 to 10,200 as the backlog drained. So goodput is a quarter below that limit, where a fifth is allowed. The driver shared 13 cores, so it may have been the one that was short. None was refused or lost, the largest replica had 706 MiB, and the run had no moves.

## An idle follower

Heartbeats now fall due on a grid of 50 ms, not 20, and a sweep looks up a bonded party's stake once a second, not 20 times. The lookups had been 4% of the thread. **The pair of runs above shows no gain,** though the host took nine times as much from the second, whose unchanged `consensus` thread was 15% dearer.

An idle connection costs 70 us a second, and the thread wakes 660 times a second for about 1,050 connections. So nearly every echo wakes it. Ticks cost the other threads 60 ms a second.

| Not built | Why |
|---|---|
| Reading the port on the beat | Tokio wakes for every socket that becomes readable, so lines would need an `epoll` of their own. A move cannot be told from an echo or a claim before it is read, and would wait too. Parking and waking are 14% of a busy `parties` thread, or 4% of the replica |
| Reading an echo with the next heartbeat | A silence would be noticed a second later, which the clock's margins do not allow |
| One timer for many heartbeats | Timers are about 3% of the thread, and the grid already makes them one wakeup |
| Receipts' signatures only for the replicas that took an entry's claims | At the target's rate every follower is such a replica. The leader must have them too, since it passes them on to a follower that reaches no other |
| Each follower hearing three peers' signatures, not four | It saves about 3% of a follower (calculated), and a receipt would wait for two of three where it waits for two of four |

## A window of claims that follows the judge's rate

A distant follower may have 8 MiB of claims at the leader. That suits a fast judge. At a slow one the surplus waits ahead of the ticks. [window-of-claims.patch](window-of-claims.patch) allows 2 MiB, plus what was answered in the last two round trips.

| `far-latch`, with 10 s after its burst | Least pace | Receipt p99, s |
|---|--:|--:|
| Before bundles, [on another machine](pace-of-log-time.md#between-regions) | 0.62 to 0.72 | |
| With the beat | 0.87, 0.88, 0.93 | 5.0, 5.0, 4.1 |
| With the patch too | 0.87, 0.94, 0.97 | 5.5, 4.6, 4.5 |

The goal is 0.95. **The patch is not in.** The ranges overlap, its unit test has not been run, and it must slow the start of a burst between regions. The one run of `far-4000` that could have shown that cost never ended, as runs without the patch did not either.

## Hostile parties on lines

**No flood or siege has been shown to hold on lines.** `flood` ran once with `--history`, on an optimised debug build without this entry's changes, on six cores of a machine at a load of 380. It **failed**: log time froze for 54 s, the run met its limit, and one right answer of 480 fell by a timeout.

The busiest replica had 0.12 cores, and all the parties together 0.16, with a response window of 2 s. Parties that are starved so are outside the promise. But that forfeit was not traced, and the history was not kept. `siege` and the benchmark `hogs` were not run.

Of the clock's planted bugs only `clock-gives-no-grace` was hunted, and its first run caught it. Four more hunts were ended after a few minutes on that machine, with no result. The loop still has no planted bug.

`of_too_many_parties_the_excess_is_told_to_wait_but_never_one_that_owes_a_move` timed out in both speeches at a load of 260, and passed alone at 170. It waits for a second pause for its crowd. One thread has its five ports and its crowd, which dials thousands of times a second. So the leader's dial of its own port probably times out, and log time stands for that reason. That was found only by reading.

## Fuzzing

`lines` ran 165,000 inputs and `signatures` 1,800, in ten minutes each on a crowded machine. Neither found anything. The second is far too few: one input has up to 80 signatures, and checks each several times.

## The size of the source

Without tests, `judge`, `wire` and `listener` have about 32,800 lines, against 30,300 at `89623a48`. The goal of no growth is missed, and this work took away only 35.

Calls, their messages and the padder are already shared by lines and gRPC. What is left twice is the carrying of signs, and the rationing: timed turns in `scheduler.rs`, and quotas in `rounds.rs`. Both are promised to parties of users' own. To serve gRPC connections from the loop as well would take away the queues for heavy parties and hogs, some 150 lines, and every flood would have to be run again.
