# The load driver

Current.

## Shape

**Each process works out the plan for itself.** Every draw has a generator named for what is drawn, so a share needs only
the workload and the time. A driver that handed out purchases would be in the path that is being timed, and a restarted
share would need catching up. It also means that a share on another machine is told no commands.

**`cut` is a relay that goes silent.** Firewall rules and network namespaces need root. A switch inside the client would
test the client with its own help. Closing connections is too kind, since it tells both ends at once. Relays are made
only for links that the workload may cut, so `storm.json` has none. They hold bytes back and do not drop them, as TCP
would; what they lack is TCP's backoff after the link returns.

**The history is taken at the seam between the client and the network**, the one that the simulator uses. It therefore has
every attempt, and the production code has no hook for it.

These were reasoned about; no alternative was built.

## What the first runs found

All on a 32-core machine that other work held at a load average of 100 to 220, so the times say little.

| Workload | Result |
|---|---|
| `storm.json` | 8,000 overturned, 400,000 games; verdict p99 9.8 s; the backlog took 128 s |
| `storm-faults.json` | the same counts; verdict p99 10.8 s; longest outage 2.7 s |
| `siege.json` | 60,000 games, no forfeit; clearing p99 96 s |
| `market.json` | missed its limit, with 73,000 of 425,000 purchases made: see `client-failover.md` |

**All four also failed on the slowest check: 16 to 112 ms of processor time, against 1 ms.** It was tempting to call that
noise. A control said no: a loop of fixed work and one page fault, timed in the same way on the same loaded machine,
peaked at 0.75 ms in 1.4 million laps. There were two causes, both in the allocator.

| Slowest check | Before | After |
|---|---|---|
| Huge pages off: a first touch zeroes 2 MiB | 17 ms (`smoke.json`) | 0.28 and 0.75 ms (two other small workloads) |
| No purging: freed memory was returned inside the next allocation | 6.3 and 10.4 ms | 0.64 and 1.14 ms (a backlog of 120,000, alternating) |

The second costs about 4% of peak memory. What is left is close to the control, so on a machine that is this
overloaded a run can still fail on its slowest check alone. The limit stays where the promise puts it.

Those were settings of mimalloc. [slow-checks](slow-checks.md#the-allocator) has the allocator that replaced it, and how a check is measured now.
