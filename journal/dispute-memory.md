# The memory of disputes

## The problem

Every unsettled dispute was in memory, whole, and only bonds limited their number. `overload.json` took 851 MiB for 150,000 games that
each go their own way, a storm of four million took 1,435, and a dispute whose games were all lost stayed for a week. A checkpoint also
saved every open dispute in one go, with the rules stopped.

A game is 24 bytes, so where were 6 KB? Worked out from the types and the limits, not from a heap profile:

- A game that strays makes about five spots of its own, at some 300 bytes each with their index and lists.
- Each spot has a dissection of up to 1 KB. Those were rows already, but open games put the checkpoint off until 168 MiB were buffered.
  That is held three times: frozen, in the store's memtable, and again as the next lot comes in.
- A dispute was one row, so a save copied all of it, three times likewise.
- The feed, the store's cache and the log's take about 200 MiB between them, whatever the games.

## Options

All but the last were only reasoned about.

| Option | Why not |
|---|---|
| Refuse challenges when memory is full | Whoever fills it keeps the watchers out until his wrong answer is final |
| The same, with a share kept for each party | A share that a storm's watcher needs, times all the parties, is no bound |
| The same, and hold the answer's window open | Windows would no longer close in order, and a refusal would change the state |
| Drop whole disputes, and load them on demand | One can be any size, so one free move could cost any amount of work |
| A row for each game and spot | A checkpoint in a storm would be millions of rows |
| **Pages of games and of spots, with memory as a cache** | Chosen. Nothing is refused, so there is nothing to attack |

## What had to go

Whatever was the size of a dispute had to go, since it could not be read a page at a time.

- The tree of games is a sorted list in pages of 128, and the spots one in pages of 32 (`roll`).
- The index from interval to spot is a walk down from the top.
- The set of deadlines is [a bound for each page](deadlines.md#finding-the-deadlines-that-have-passed).
- A spot's list of waiting games is a chain through the games. A game can move before it has been told to, and would then be in two
  chains. So it joins no other until it has been told, wherever it is by then.
- An act did up to 128 chores, and each may now read pages of its own. In a dispute of over eight pages it does four, and leaves the
  rest to ticks. That goes by the dispute's size and not by what is in memory, which differs between replicas.

Flat pages are quicker too. In `cargo bench -p tollgate-rules`, on a busy machine, a pick went from 436 to 382 ns and a proof from 11.8 to
8.1 us, and the process from 92 to 70 MiB.

A dispute with no game open leaves memory at the next save, and costs none after that. Open ones are shed in turn once they take
288 MiB, or as little as 64 if connections need the room. What remains is some 50 bytes for each open dispute.

## Saving

A checkpoint that is due is saved after each entry, until half a megabyte less is unsaved than after the one before. So it ends however
fast games change, and no entry waits for much more than its own changes. What is unsaved counts toward the limit, which is now 80 MiB.

I expected that limit to set the peak, and it did not: 96 and 80 MiB gave the same. `fjall` lets four full memtables of each table wait to
be flushed, and here each is a whole checkpoint. A checkpoint now waits until the last has left memory. That gave only
about 50 MiB, and other changes to the rules came with it.

Another 120 MiB is freed memory that the allocator keeps for 10 s. With `dirty_decay_ms:500` the storm below peaked at 849 to 859 MiB. That was
not adopted: its one run, at a load average of 100, had receipts of 2 s, and what the page faults cost a check was not measured.

## Measured

One run each, on a machine at load averages of 40 to 80, so the times say little. The storm is `cargo bench -p tollgate-judge -- storm
80000`: four million games open at once, all of which make every pick, 32 million in all. A real storm makes a fiftieth of those.

| | Storm: peak MiB | Receipts, p99 and max | A follower's CPU | `overload.json`: peak MiB |
|---|--:|--:|--:|--:|
| All in memory | 1,649 to 1,703 | 251, 454 ms | 56 to 69 s | 851 for 150,000 games |
| Pages | 1,146 to 1,186 | 808, 2,100 ms | 88 to 96 s | 560 for 141,000 |
| With jemalloc | 1,001 to 1,025 | 330, 886 ms | 81 to 90 s | |
| Checkpoints of 80 MiB | 1,024 to 1,058 | 268, 424 ms | 83 to 106 s | 637 for 140,000 |
| **Each waits for the last to leave memory** | **974 to 1,004** | 253, 339 ms | 89 to 91 s | |

So the receipts' tail in this storm is no shorter than it was. The price is processor time: a storm that outgrows a checkpoint has its pages written again in every round. `flood.json` levelled off at
857 MiB for 350,000 games, and in another run at 913 for 721,000.

With the cache set to nothing, so that every entry reads its disputes from the store, 150 simulated runs and `every-play.json` kept every promise.

## What is left

Connections at their worst on top of games at theirs have not been run together. By the sums that is a little over 1 GiB. A page that
must come from the disk itself stops the rules while it does. A dispute's own row lists its pages, and so still grows, by 12 bytes for each.
