# Bounds on every port, and a defence that outlives the sales

Current.

## The problem

Only the judge's ports had [bounds](connections.md). One connection that sent 1.7 MB of calls with headers and no body took a server to
1.3 GB, and nothing stopped it there. A server that is killed forfeits its games, so a stranger could overturn right answers.

*Measured* on `tollgate up`, with an honest buyer running beside an attacker that, in most rows, used a new address for each connection.
Memory is the peak resident size in MiB, from 90 to 170 at rest. Each figure is one run of 6 s on a very busy machine. "Before" is a
release build and "after" a development build, so trust only large differences in time. Before, memory rose with the size of the attack.

| Port | Attack | Before | After |
|---|---|--:|--:|
| Sales | Calls with no body, on one connection at a time | 1,333 | 231, level for 60 s |
| | The same on 50 connections | 2,340 | 398, then 265 for 50 s |
| | Calls with 50 headers each | 1,713 | 389, then 336 for 50 s |
| | 2,000 calls reset at once, on each of 600 connections | 1,057 | 221 |
| | Bodies sent a byte a frame | 997 | 391 |
| | Unfinished bodies of 1 MiB | 184 | 155 |
| | Idle connections, opened without pause | 222 | 370 |
| | The same, with a limit of 1,024 files | all 1,024 files | 550 files |
| | Forged orders: the median purchase | 188 ms | 38 ms |
| | Orders from keys with no account: purchases that failed | 4 of 50 | 0 of 111 |
| Gateway | Unfinished headers of 390 KB | 1,140 | 98 |
| | Unfinished bodies of 2 MB, with an API key | 2,950 | 286 |
| | Prompts of 2 MB, hung up on at once | 667 | 296 |
| Explorer | Unfinished headers | 874 | 100 |
| | Slow questions to the playground: purchases that failed | 29 of 50 | 0 of 58 |
| A server's probes | Unfinished headers | 1,076 | 136 |
| | Unread replies over HTTP/2 | 472 | 134 |
| The leader's HTTP | Pipelined `/metrics`: the pace of log time | 0.10 | 0.99 |
| Every replica's peer port | TLS hellos: the time to replace a killed leader | 0.7 s | 0.7 s |

The last row shows no gain: that script was too slow to hurt. The peers' port takes tickets on the *reasoned* ground that its handshakes run
on Raft's threads, and that followers first connect to each other during an election.

## One way to listen

Every port uses the `listener` crate.

| What is bounded | How |
|---|---|
| Memory | Each connection is charged for what it makes the process hold, and the heaviest is evicted. A main port has 256 MiB |
| Files | A main port takes at most half, and any other a sixteenth. Evicted connections count until they are closed |
| The processor | A connection and its calls are one task, which runs in its owner's turns. All strangers together get one thread |
| Work outside that task | A fair queue, for checking orders and for tokenising prompts. Work keeps its place when its caller hangs up |

A funded order, or a valid API key, makes a connection its user's. No number of strangers can then evict it or queue ahead of it.

| Option | Result |
|---|---|
| Fixed limits on connections and streams | *Reasoned:* whoever comes first keeps the buyers out |
| Charges alone, with a task for each call | *Measured:* resets still took 955 MiB, and a purchase 1.2 s. Evicted calls waited in the runtime's queue, charged to nobody |
| **Charges, and one task for each connection** | 221 MiB and 29 ms |

The wrong guess was that eviction frees memory. It does only once the evicted tasks have run.

HTTP/2 also keeps a slot for each frame of a burst, and never gives it back, so a connection is charged for its largest burst for good.
That is from reading the library; its share of the figures was not measured apart.

## Keeping the defence apart

The sales have their own threads and their own client, and the probes have a thread too. If the sales cannot start, or panic, they are dropped
and made anew every two seconds while the defence goes on. The process exits only if it has no answer to defend.

| Option, all *reasoned* | Why not |
|---|---|
| A second process for the sales | The defence would lose the traces of recent sales, and replay for every challenge |
| One client, with a share of its queries reserved | Strangers' orders would still run on the defence's threads and connections |
| **A runtime of its own** | Each server has twice the connections to the judge. The release build must unwind, so a hook aborts on every other panic |

## What is left

- A newcomer that shares an address with a flood of orders waits behind it: 1.5 to 3 s, and one first purchase in six failed. From another
  address it took under 0.3 s in every attack that was tried. Behind a proxy, all newcomers share one address.
- A panic in the engine still ends the process, even during a sale. Its helper threads would poll for ever if their caller unwound.
- One API key can take all of a gateway's 1,024 places.
- Someone who records a replica's ticket can replay it for handshakes at the peers' port.
- The charges are estimates, and the allocator keeps freed pages for some seconds. Socket buffers are the kernel's.
