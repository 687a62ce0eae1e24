# Bounding what connections hold

Current for the bounds on memory. Who goes first is replaced by [bonded-parties-first](bonded-parties-first.md).

## The problem

Anyone may connect to a replica, and each connection could make it hold megabytes. *Measured*, as the peak resident
memory of one replica under a script that speaks raw TLS and HTTP/2, one run each:

| The script | Before | After |
|---|---|---|
| 12,000 connections stop 64 KB into a TLS greeting | 842 MiB | 424 MiB |
| 400 send 4 MB of batches each, and read no acknowledgement | 1,459 MiB | 305 MiB |
| 400 each leave seven queries of 1 MiB unfinished | 2,503 MiB | 277 MiB |
| 400 each open 500 streams of pulses, and read none | 1,324 MiB | 291 MiB |

Before, each figure was as high as the script cared to make it. Enough connections would also have used up the
process's files, and a store that cannot open one stops the replica.

## Options

All but the last were only reasoned about.

| Option | Why not |
|---|---|
| A limit on connections | Whoever comes first keeps everyone else out, and a party that is kept out forfeits |
| The same for each address | Addresses are cheap, and honest parties share them |
| Small windows and few streams | 4,000 connections in 512 MiB get 128 KiB each. A storm's server needs megabytes in flight between sites |
| Count each connection's allocations | Exact, but needs an allocator of our own, and memory is freed by other tasks |
| **Charge for each buffer that a caller can fill, and hang up when the room is used** | The charges are estimates |

## Whom to hang up on

"Whoever holds most" is wrong twice. With an address for each idle connection, an attacker is lighter than any busy
honest server. So a connection that has carried a bonded party's signature belongs to that party, and parties and
strangers can each count on half of the room. And among strangers, a newcomer who has begun to talk is heavier than the
idle crowd. So holdings are compared in whole mebibytes, and then the oldest goes: a newcomer has the time of thousands
of further connections in which to send a batch.

HTTP/2 does not say how much it holds of a stream that is not being read. Charging every session its window would leave
room for 64 of them. So a session's frames are taken as they come, up to 1 MiB, and only one that is further behind is
charged for the window.

The ports for peers and for HTTP have room for up to 128 connections each. [Other roles](ports.md) listen in the same way.

## What is left

There is room for about 3,300 idle parties with a connection each; past that they take turns, which has not been run.
Socket buffers are the kernel's, and bounded by its `tcp_mem`.
Processor time, handshakes and the clock came [later](bonded-parties-first.md), with tickets in place of a first batch and an eighth of the room for strangers.
