# An idle party costs one connection and one pulse a second

Current. The shipped parties' connections are now [lines](lines.md).

**Decision.** A client keeps one connection, to a follower, which pulses once a second. The follower times its own lag, once for all its
parties. A client listens to a second replica only when the first falls silent, lags or names no leader, and leaves the first only on
[evidence](client-failover.md). A server's feed is woken only by its own events, and nothing polls the judge unless someone wants the answer.

## The problem

With real processes, the judge collapsed between 2,200 and 3,000 servers and did not recover. At 400, idle parties cost half a core a replica.
By the code, each server had two connections to each replica, and cost the judge every second:

| | Before | After |
|---|--:|--:|
| Pulses | 100 | 1 |
| Heartbeats of its feed | 10 | 0.1 |
| Wakings of its feed | One for each entry with any event | One for each of its own |
| Linearizable reads | 0.5 | 0.003, and one for each scrape |
| Connections held | 10 | 1 |

## Noticing a replica that has failed

All but the last were only reasoned about.

| Option | Why not |
|---|---|
| Five connections with slow pulses | 4,200 connections on each replica, and a fifth of the budget for each pulse |
| Two connections, each a witness of the other | Two replicas can lag together, so it needs one of the rules below anyway |
| One, and a second opinion whenever log time falls behind the party's own clock | Needs nothing of the replica. But only the leader knows the true time, so every party would dial it just when its clock was slow |
| **One, and the follower says how far it lags** | It already asked its leader a question ten times a second. Now it also notes how long ago the leader had what it still lacks |

A line that has been waited for in silence for 150 ms, and twice as long as the last time, asks for eight quick pulses, which tell a slow replica from a paused one.
So a claim on a paused follower still moves after 600 ms, and an idle party after about 1.5 s. Shorter response windows scale both down.

An election costs no connection: the home follower pulses the new term at once, and the client sends its acts again on the same line.
That is why a home is never the leader. A first move goes by way of the home too, while a line to the leader is being opened.

## A server's two halves

The sales and the defence now share connections. Each has its own line of queries and signs its own batches. Claims and moves have separate credit,
and usually go to different replicas. What they share is the task that carries the bytes, whose work for the sales is bounded by the orders
that the port lets in.

## The feed

A subscriber that names one server is woken only by that server's events, and skips to them. One that follows only games is not woken by claims.
The rest read several entries at a time, the more the more of them there are. Each event is encoded once for all of them, which [had been dropped](feed.md#cost) when there were 50. That cache is [gone again](what-the-port-costs.md#the-storm-events-in-borsh).

## Measured

`cargo bench -p tollgate-judge -- crowd` gives 4,200 clients connections of their own. It was run three times, on three builds, on a shared 32-core machine at a load average
of 100 to 200. That inflates processor times and makes wall-clock times worthless.

| Cores of each replica | Followers | Leader |
|---|--:|--:|
| With 8 clients, last build | 0.06 to 0.07 | 0.13 |
| With 4,200 idle parties, last build | 0.12 to 0.13 | 0.13 |
| The same, first build | 0.12 to 0.13 | 0.14 |
| The same, a development build | 0.14 to 0.17 | 0.21 |

So 1,050 idle parties cost a follower about 0.06 of a core, and the leader nothing. The goal of a tenth of a core in all is missed, and half of what is used is the log's ticks.
Followers peaked at 128 to 168 MiB while idle. In all three runs the process that holds the clients was starved, and could not keep up 2,300 purchases a second:
they took seconds. After a power cut the last party of the last run was back in 27 s. On separate machines, with real processes, it was 12 s.

## Wrong guesses

- At first any line that was waited for in silence asked for quick pulses, for as long as the wait lasted. In overload that is every line, so it added to the load that caused it.
- With the leader and a client's home lost together, receipts took 716 ms to resume. A client whose answer is late now listens to a second follower if its home has not heard from the leader either.
  That still failed one run in four of the test, since a home that turns batches away at once is never late. That now counts too.
- Changing pace first replaced the stream of pulses. In the simulator, where streams fail one by one, a rebooted replica's new pulses then vouched for a dead feed,
  and 9 runs in 1,500 broke a promise. The first stream now lasts as long as its line.

## What is left

- Followers that are saturated look as if they lagged, so their clients open more lines. On separate machines each then held 1,500 to 1,900 connections for 1,050 parties.
  A second opinion that cannot be had is no longer asked for again; that change has not been measured.
- Every watcher is still sent every claim's tokens. It was also sent every dissection, which bound a storm with 200 watchers; [that has changed](audiences.md).
- A connection without a ticket can still be claimed by its first batch. The simulator and the workloads' shared connections rely on that. [That has since gone](signed-log.md#what-a-public-log-lets-strangers-replay).
