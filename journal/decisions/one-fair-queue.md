# One fair queue, and a gate that the simulator can run

Current. For bonded parties' connections, its turns are replaced by [lines](lines.md).

## The problem

"Who is served next?" had four answers, with three units: batches by cost (`intake/queue`), queries by elapsed time (`turns`), connections by processor time
(`rota`, beside two plain semaphores in `scheduler`), and calls by count (the listener's `FairSemaphore`). A fix to one did not reach the others. Only `rota`
forgave old service when its queue emptied, so that a crowd that came later could not spend its savings ahead of whoever had been busy.

## What was built

All four were self-clocked fair queueing, so `FairQueue` is that, with every cost a `Duration`. What differed is a `Policy`:

| User | Weights | Savings | Quantum | Most for one charge | Penalty for each waiting item |
|---|---|--:|--:|--:|--:|
| Batches (a unit of cost is 5 ns) | 8, 4, 3, 1, 1, 1 | | | | |
| Queries | | 50 ms | | | 100 us |
| Hogs' turns | | 64 ms | | 16 ms | |
| Holders' turns | | 64 ms | 8 ms | 16 ms | |
| Strangers' and heavy parties' turns; the listener's calls | | | | | |

It ranks owners and not items, so a withdrawn item never counts against its owner, wherever it stood. Queries gain the forgiveness of an empty queue.
The listener's calls now take turns by owner, where they went in order of arrival.

Two mistakes were found by reading the first draft:

- It raised an owner to virtual time on every push. An owner with a large item at its head then put that item off with each later one, for ever. A test covers it.
- It charged every permit a microsecond in advance, as `turns` did. That breaks a quantum, which rests on equal ranks. The advance cost is now the caller's.

The queue of holders who wait for a handshake was left apart. It decides who loses a place, not who is served.

## Slots

The slots and the handshake queues read the clock and held channels, so only tests on real sockets ran them. They are now pure, and `Gate` applies them.
A request for a slot may need up to nine reads of the state. Fetching all nine first would have been simpler, but a refused dial would cost nine where it costs one.
So `Slots` asks for each in turn (`Step::LookUp`).

In the kind `crowd`, a replica has 9 or 18 slots, and up to 48 bonded keys dial all five. Some are greedy, some sit in disputes, and accounts and strangers fill the handshake queues.
No honest server or watcher may be outside for over half a response window and four ticks. 150 runs found no fault.

| Planted bug | Caught in run |
|---|--:|
| `crowd-runs-the-clock` | 9 |
| `turn-for-a-slot-never-comes` | 30 |
| No place in the handshake queue is kept for a party's first connection | Missed in 40, and not kept |

The last was missed because a party that is told to wait gives its place up at once, so the parties' queue seldom fills. A unit test covers it.
The simulator still has no memory budget, no limit on silent connections, and no scheduler.

## Size

Without tests, the queues went from 837 lines to 930, and the slots, handshakes and their callers from 862 to 960. Both were meant to shrink.
One type that has every user's features is longer than any of the four, and each user still needs a few lines around it.
