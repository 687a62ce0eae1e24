# How a client finds a working replica

Current for its rule of evidence. Listening to all five replicas is replaced by [idle-parties](idle-parties.md).

Clients no longer listen to all five replicas: see [idle-parties](idle-parties.md). The rule of evidence below still holds.

## The problem

A client must leave a paused or cut-off replica well inside a response window, which is 2 s in `smoke.json`. It must
not leave one that is merely slow: a storm saturates every core, and resending all that is in flight is the worst
thing to do then. A timeout cannot tell the two apart. (Reasoned; no client with timeouts was built.)

## What it does

The client keeps a connection to all five replicas, and each pulses ten times a second with its term, its leader and
its log time. A replica is left on **evidence that the others have gone on without it**: someone names a leader in a
higher term, or its log time trails the best by a fifth of the response window (600 ms at most). If the whole judge
stalls there is no evidence and nobody moves, which costs nothing, since deadlines are in log time too. A new leader
pulses the moment that it is elected, so the client adds nothing to the election.

That evidence missed a follower that hears its leader and cannot call it. [The fifth check](../runs/fifth-check.md#a-read-that-keeps-asking-the-wrong-replicas) found it,
and such a follower now names no leader.

Other options, only reasoned about:

| Option | Why not |
|---|---|
| Watch one replica, and probe the rest when it goes quiet | Needs a timeout after all, and never notices one that pulses and is stale |
| Send each move to two replicas | Doubles the leader's signature checks in a storm |
| Follow redirects | A paused leader sends none. They are in the protocol for simple clients |

The price is five connections and fifty small messages a second for each client process. With 400 servers as separate
processes that is 4,000 messages a second from each replica; it has not been measured.

## Measured

One run each, on a 32-core machine that other work held at a load average of 100 to 200.

| Run | Longest outage | Batches sent again |
|---|---|---|
| `smoke.json`: the leader paused for 3 s | 0.50 s | 21 of 500 |
| `storm.json`: no fault | 0.49 s | 0 of 48,338 |
| `storm-faults.json` | 2.68 s | not noted |
| `market.json`, starved of processors | never recovered | **27,546 of 104,974** |

The 2.68 s is not the client's. The second leader is lost a second after the first has woken from its pause, so the
only majority includes a replica that is 800 entries behind. A new leader stood within 0.7 s, and then waited for it.

## A wrong guess

I had thought that a starved client would read all five pulses equally late, so that lateness would cancel out. The
last row says otherwise, with no fault in the run. My explanation, which I did not confirm with a trace: in a process
with tens of thousands of runnable tasks, each connection's task gets its turn at another time, so whichever was read
last makes the other four look behind. Followers that really were starved will have caused some of it.

Now a replica is behind only if its own line's task has also had three turns since the others got ahead. In an idle
process those take 300 ms, less than the lag that is allowed anyway. In a starved one they stretch with the queue.
Silence on a connection was counted in turns from the start, for the same reason.

The same run showed a retry storm one layer up. Buyers retried a busy server every 250 ms for ever, so 380,000 of them
kept it verifying and declining, and sales fell from 800 a second to none. A buyer now waits at least half as long as
it has been trying.

With both changes, 30 s of `market.json`'s traffic without its backlog, at a load average of about 80, fell 10,000
purchases behind and caught up again, with none of 63,196 batches sent twice. That is a lighter test than the one that
failed.
