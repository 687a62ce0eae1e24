# Open disputes stay in the log

Current.

**An open dispute puts the checkpoint off, in proportion to what that would write of it.** It is safe in the log meanwhile. It becomes a row when it ends, or when enough else has happened,
a restart would have over 2 s of checks to do again, or memory is short. A game that is over before then writes three rows: its answer, its story and its proof.

**That nearly halves a follower's cost for a burst of games. The leader gains less, and so do games without end.** 300,000 moves a second has not been shown.

Every figure is *measured* on a shared 32-core Xeon at load averages of 60 to 200, one run each unless a cell has more. Rates there say nothing, so the figures are of processor time,
which load inflates too.

## The problem

`cargo bench -p tollgate-judge -- games` plays 40,000 lone games at once: 760,000 moves and 192 MB of log. No checkpoint could be more than 80 MiB of log after the last,
so every game was written several times, with each of its dissections, and then deleted.

## What changed

- Unsaved bytes of open disputes set the interval, where a count of open games did. So a silent cheater's games are written once and then put nothing off, and followers count for their 8 bytes.
- The bound on a restart is the time that the checks since the last checkpoint took. Bytes of log cannot stand for that, since a challenge may take two.
- Disputes and buffered rows share one room, of 384 MiB.
- A list that has one page lies in its dispute's row. Dissections and proofs share their memory with their rows. The newest dissection stays in memory for the pick.
- A dispute that has ended is written after that entry, while it is still in the processor's cache.
- The rules ask the processor for the disputes of sixteen acts at once, in three passes (`paging/prefetch.rs`), and find them in a tree of short arrays.

| 40,000 games | A follower, us a move | The leader | Its rules' thread | Peak, MiB |
|---|--:|--:|--:|--:|
| `65b0883`, at a lower load than the rest | 8.8 to 10.3 | 10.4 | | 743 to 802 |
| No checkpoint while they last | 6.2 to 7.2 | 11.1 | 4.6 | 441 to 489 |
| And the tree of arrays | | | 3.5, 4.3 | |
| **And prefetching**, three runs | 4.3 to 6.2 | 7.7, 9.4, 9.8 | 2.9, 3.0 | 439 to 476 |

In the best of those the leader's 7.7 us were 3.0 for the rules, 1.6 for Raft, 1.4 for connections, 1.3 for signatures and 0.3 for the log's file. Two cores at 300,000 a second have 6.7.
The best rate seen was 126,000, at a load average of 195. [An earlier try at prefetching](../runs/storm-second-pass.md) gained nothing. This one also follows the pointers to the spots and the dissections.

## Games without end

With `games 120000`, each table starts new games as its last ones end. The rows of ended games then fill their share of the room about twice in a game's life, and each checkpoint writes
the 40,000 that are open. In two runs a replica took 7.4 to 10.9 us a move, at 71,000 and 72,000 moves a second. A follower that was killed answered again in 2.6 and 1.7 s.
The lead changed hands once in each, and why was not traced. The old build was not run like this.
A run of 160,000 that was starved of processors took 13 to 21 us, of which the store's threads had 3.

Memory is the worry. With a room of 448 MiB that run peaked at 802 to 974 MiB. Counting rows for half as much again gave 694 to 944. With the room cut to 384 as well it was **690 to 875**.
What the room does not count is the store's own record of each row in a checkpoint, and freed memory that the allocator keeps.

## Four million games

`cargo bench -p tollgate-judge -- followed` opens 80,000 disputes with 49 followers each. With all of them open they take 150 MiB, and a follower that was killed answered in 3.1 s, or 5.5 under the profiler.
Nothing of the paging grows with followers but their 8 bytes. **But 512 MiB is missed.** The tenfold storm peaked at 682 MiB with the room of 448. A replica with no dispute takes about 240, and a checkpoint
of 80,000 disputes holds each of them twice.

So a room of 256 MiB was built, which grew only once that much had been shed: the commit `judge: a room of 256 MiB for disputes, which grows only when they are shed again and again` (`8c363ab`).

| Room, MiB | Four million games: peak | 40,000 lone games: a follower's us a move | Their peak |
|---|--:|--:|--:|
| 448 | 682, in the real storm | 4.3 to 6.2 | 439 to 476 |
| 256, growing | 555 to 634; 495 to 617 if the allocator keeps pages for 0.5 s | 9.3 to 12.0 | 619 to 761 |

It missed the goal too, and doubled the cost of lone games, so it was taken out. I had expected a smaller room to mean less memory. But a checkpoint of open games costs more than holding them does.

## Only reasoned about

| Option | Why not |
|---|---|
| Keep a pointer into the log for each dissection | The true form of the idea, and half of a game's memory. But purges, snapshots, backups and hashes would all have to follow pointers |
| Write ended games ahead of the checkpoint | A crash would leave rows from the future, which exports must hide. And the bound on a restart would force checkpoints nearly as often |
| Write a checkpoint straight into the trees' files | No journal and no second copy, so the best lead for both time and memory. But `fjall` cannot do that for several tables as one step, nor undo it |
