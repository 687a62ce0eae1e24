# Fourteen million answers

Current.

## The problem

A week of the 7B marketplace is 14 million pending answers. A replica must hold them in 1 GiB that does not grow with them, and
in 400 bytes of disk each beside their tokens. It must restart in 5 s, and refill from nothing while receipts stay under 50 ms.
The most that had been run was 2 million, which took 640 MiB against 250 with none, and nobody knew why. The old benchmark had
said "no trend", but its claims were all alike and it stopped at 1.5 million.

`cargo bench -p tollgate-judge -- backlog` files claims with random tokens of the market's lengths (127 on average) from 30,000
users. It reads some 5,000 of them back, restarts a follower three times and empties one three times under 2,300 claims a second.
Every figure here is *measured*, one run each, on AMD EPYC virtual machines: a replica to a machine, pinned to two cores, with
1 ms between machines. Those differ in speed, so rates from different columns say little.

| | As it was | The store changed | And the allocator, and pruning |
|---|---|---|---|
| Memory at 1, 2, 7 and 14 million, MiB | 476, 555, 789, 844 | 457, 556, 642, 682 | 320, 370, 389, 388 |
| State at 14 million, MiB | 11,098 | 7,583 | 7,568 |
| Claims a second, at first and from 7 to 13 million | 20,700, then 16,000 | 20,700, then 19,700 | 19,600, then 18,900 |
| Refill | 105 s | 72, 69, 77 s | 76, 71, 67 s |

[Capacity](../runs/capacity.md) has the rest of the last column.

## Where the memory went

The first guess was the index by id. It was wrong: its filters are 17 MB at 14 million. An allocator that tags each block with
the thread that asked for it showed, from 0.4 to 6 million answers:

| Live heap | MiB |
|---|---|
| The feed's ring, and rows waiting for a checkpoint | 65 |
| The block cache | 18, filling to 73 by 2 million |
| Memtables | 35 to 65 |
| The log's cache | 28 |
| Fixed tables and the rest | 40 |
| In all | 225 to 270 |

Resident memory was 500 to 650 MiB meanwhile. So the rise to 2 million was the cache filling, and the rest was mimalloc, which
we had told never to give memory back or walk its heap. Rows are freed on other threads than made them, which is its worst case.
jemalloc came in for [the sake of checks](slow-checks.md), and took that away.

One thing did grow, by our reading of the source; it was not measured apart. `fjall` pins the filter and index of a file that it
writes to the first level. Ascending keys then sink to the last level without being rewritten, and the pins go with them: about
10 bytes an answer, or 1.4 GB at 140 million. Now only the index by id pins anything, and only it has filters.

## A core spent on nothing

With 6 million pending, the store's threads were 35% of a follower's time, and half of that was `worker_tick` and a channel's
`send`. `fjall`'s first worker never compacts. It puts such a job back in the queue and takes it again, for as long as the
others are busy, and we had one other. There are three now. One would not spin, but flushes would wait behind compactions
(reasoned, not run).

The other half was the index by id. Every four flushes, some 6 MB, were merged with a first level of up to 256 MB. That level
is now 32 MB. With both changes the store's threads were 7.5% at the same size.

## Tokens

They were stored in four bytes. They now take as many as the row's largest needs: two up to a vocabulary of 65,536. Compression
had been on for the lower levels, and never happened, since these files are moved there and not rewritten.

## Pruned tokens never left the disk

A benchmark that only fills cannot see what happens in the second week. So the token table was run alone, with a sliding window:
write at the end, delete at the start.

| Rows | Written | Live | On disk |
|---|---|---|---|
| 340 bytes | 20 million | 1,296 MiB | 6,675 MiB |
| 2,300 bytes | 6.5 million | 2,193 MiB | 13,948 MiB |

Nothing was freed at all, and each byte was written 4.5 times, against twice before the window began to slide. Each flush holds
the oldest keys' tombstones and the newest rows, so it spans the whole table. Levelled compaction takes the cheapest work first
and never a span that wide, so the tombstones do not meet their rows.

| Option | |
|---|---|
| Compact the whole table now and then | Rewrites a week to free an hour |
| Keep the tombstones, and drop the files that they cover | Dropping a file of tombstones brings rows back, if another file straddles the cut |
| A keyspace for each million answers | One long dispute keeps a million, and a checkpoint must create and delete keyspaces |
| **Delete nothing, and say where the live rows start** | Chosen |

The rules save their pruning cursor in a row that the store knows, `FIRST_TOKENS`, and never read below it. The store drops the
files that lie wholly below, and starts its exports there, so that snapshots and hashes agree whatever files each replica still
has. An answer that is in dispute when the cursor passes has its tokens copied to a small table of their own.

Paying an answer rewrote its row, which for the same reason would have stayed on disk twice. A row behind the payment cursor now
counts as paid unless it says otherwise, so an undisputed answer is written once and never touched.

On five machines with a 40 s window and 10 s of retention, the token table held 182 MiB after 7 million answers, of 2,400 written.
In another, with a replica wiped and one killed while pruning went on, the five hashes agreed.
Neither had a trial, since `operator init` could not set the retention. [It now can](../runs/fourth-check.md#pruning-looks-like-a-rollback), and tests with real processes prune.

## Catching up needed no change

We expected a snapshot to starve the log. It has a connection of its own, and takes about half a core of the leader, whose
receipts hardly moved. The benchmark was at fault once. It took a replica for caught up when it had rejoined, which was 0.2 s
after the snapshot and 100 s of log behind. The replica rightly refused the read. The clock now stops at its first answer.

## Left as it is

- An answer's own row and its place in the index, some 225 bytes, are kept for ever.
- A transfer starts again if the leader changes, and the leader keeps all its log meanwhile.
- The tokens are one file for each 16 to 40 MB, and `fjall` compares every pair of a level's files when it adds one. That is
  nothing at the few hundred files measured. At 140 million answers of 7B it would be seconds for each flush (reasoned).
