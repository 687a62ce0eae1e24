# An idle party costs one connection and one pulse a second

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
