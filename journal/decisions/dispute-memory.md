# The memory of disputes

Current for the pages. When they are saved is replaced by [open-disputes](open-disputes.md).

The pages stand. When they are saved, and in how much room, has [since changed](open-disputes.md).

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
- The index from interval to spot was at first a walk down from the top, and is [now rows](#eight-rows-whatever-the-arity).
- The set of deadlines is [a bound for each page](deadlines.md#finding-the-deadlines-that-have-passed).
- A spot's list of waiting games is a chain through the games. A game can move before it has been told to, and would then be in two
  chains. So it joins no other until it has been told, wherever it is by then.
- An act did up to 128 chores, and each may now read pages of its own. In a dispute of over six pages it does one, and leaves the
  rest to ticks. That goes by the dispute's size and not by what is in memory, which differs between replicas.

Flat pages are quicker too. In `cargo bench -p tollgate-rules`, on a busy machine, a pick went from 436 to 382 ns and a proof from 11.8 to
8.1 us, and the process from 92 to 70 MiB.

A dispute with no game open leaves memory at the next save, and costs none after that. Open ones are shed in turn once they take
288 MiB, or as little as 64 if connections need the room. What remains is some 50 bytes for each open dispute.

## Saving

A checkpoint that is due is saved after each entry, until half a megabyte less is unsaved than after the one before, or sixteen times the entry's bytes. So it ends however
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

## Eight rows, whatever the arity

An attacker can give each spot on the way to a proof a page of its own, and the game that made it another. The test of work now builds
that dispute (`tests/work/maze.rs`), with 51 rounds at arity 2 and 11 at arity 32, and drops it from memory before every act.

| Most rows read, at arity 2 and 32 | Before | After |
|---|--:|--:|
| Proof | 104, 24 | 5, 5 |
| Dissection | 54, 14 | 6, 6 |
| A repeated move, which is refused | 53, 13 | 5, 5 |
| Pick | 10, 8 | 8, 7 |

Only the proof had been noticed. There were four causes.

- **Finding a spot by its interval** walked down from the top. The first page is now searched, and each spot after it has a small row
  under its interval. So an ordinary game writes no more than it did. Those rows stay, as the pages do.
- **Telling a repeated pick from a wrong one** walked up. A spot now carries the picks that led to it, as one number.
- **Repaying the leaders** walked up, with a game for each spot. That is now a chore, a spot at a time. The sums are the same.
- **An act's own chores** can read three rows each. It now does one in a large dispute, where it did four, and large begins at seven pages.

So the worst is a pick: the dispute, its game, its spot, the dissection, the last page of spots, and one chore.
[A proof could still read nine](../runs/audit-of-the-rules.md#a-proof-could-read-nine-rows), so large now begins at six pages.

Two other ways were only reasoned about. Sorting the spots by interval needs no index, but takes a game from 24 bytes to 32, and has
every pick work out its segment. Having a move name its spot by number changes the protocol and every player.

## Forty thousand whole games

`cargo bench -p tollgate-judge -- moves` took each replica to about 1 GiB. I expected the disputes to be miscounted. A throwaway build
with jemalloc's heap profile showed them to be a fifth of what was allocated. At the highest sample:

| MiB | Before | After |
|---|--:|--:|
| The store's own copies of checkpoints | 297 | about 20 |
| Rows that wait for a checkpoint, or are in one | 188 | about 180 |
| Disputes | 153 | about 140 |
| The feed, with the roots that it shares with them | 71 | 71 |
| The log | 62 | 55 |
| All that is allocated | 787 | 508 |

The rest of a replica's peak, 200 MiB or so, is what the allocator keeps after it has been freed. Three things were wrong.

1. **`fjall` keeps a memtable after it has been written to a file**, for readers of the past, until another memtable fills. So waiting
   for the last checkpoint to leave memory had not made it leave. The replica now has the old versions dropped. That takes a call which
   `fjall` does not document, so a test holds it.
2. **A checkpoint of 80 MiB could double while it was saved.** At half a megabyte an entry that takes 160 entries, and all that they
   write joins it. An entry now saves sixteen times its own bytes, if that is more.
3. **The store copied every value.** With its feature `bytes_1` it shares them.

| One run each, with the profiler, at load averages of 50 to 90 | Most allocated, MiB | The five replicas' peaks |
|---|--:|--:|
| Before | 758 | 956 to 1,014 |
| Old versions dropped | 748 | 884 to 1,023 |
| And saved in proportion | 551 | 850 to 927 |
| **And values shared** | 517 | **688 to 760** |

The first did nothing for the peak alone. That run was half as fast, and more checkpoints waited for the disk. It was not taken out again
to see what it gives beside the other two. Without the profiler, the peaks were 710 to 774.

The storm of four million that makes every pick fell too, from 957 to 1,066 MiB to 767 to 800. **But it is probably slower.** Back to back at a
load average of 15 it took 49.5 s before and 57.8 after. On a busier machine it took 64 s before, and 64, 85 and over 88 after. The cause was not
found. Checkpoints that end sooner come more often, and each writes the games again. And a dispute of that storm is 88 bytes larger, which brings
them all to about the 288 MiB at which they are shed.

The usual storm showed no change. With 8,000 answers, in eight pairs, it took 2.5 to 3.1 s before and 2.5 to 3.4 after. The rules' own storm
executes 0.5% more instructions.

## What it cost

Those changes were first timed only on a busy machine. Later, on a quiet one and in turns with `371416f`, whole games ran at 63,000 and 66,000 moves a second, against 98,000 twice.
That is a third slower. The short tenfold storm took 10.2, 12.0, 13.1 and 13.4 s against 10.8 to 11.7, in 572 to 596 MiB against 750 to 784. The storm itself did not change.

My first guess was that checkpoints now came more often. But letting them grow to 120 MiB, from 80, made the tenfold storm no quicker in three pairs, so I dropped it, and suspected the reserve of
touched pages. **The first guess was right, and the tenfold storm was the wrong place to try it.**

## A checkpoint in every round

Each thread's processor time cleared the reserve: the rules' thread took what it had, and the store's threads two and a half times as much. A line for each checkpoint showed why.
One round of 40,000 lone games changes every dispute, and those are 80 MiB or more. So a checkpoint was due again as soon as one was made: nine of them, for one game's nine rounds.
Saving slowly had hidden that, since a checkpoint that dragged on for 160 entries covered three rounds. It also feeds itself. A judge that falls behind has more disputes open at once, and so saves more often.

| One run each, on a busy machine | Whole games, moves a second | A replica's CPU, s | Peak, MiB |
|---|--:|--:|--:|
| `371416f` | 104,000 | 8.1 | 960 |
| As it had become | 66,000 | 13.1 | 711 |
| One worker for the store, so that none spins | 77,000 | 11.0 | 753 |
| Compacting after eight files, not four | 75,000 | 11.4 | 696 |
| Saving slowly again | 128,000 | 6.6 | 871 |
| **Checkpoints borrow the room that disputes are not using** | 103,000 | 7.4 | 778 |

Saving slowly is quick by accident, and leaves a checkpoint's size to whoever sends large entries. Borrowing has a bound: a checkpoint may take 80 MiB and half of what the disputes leave of their 288,
since two can be in memory. So the worst case is what it was, unless disputes fill their room while a large checkpoint is still being written, which could add 70 MiB.
An open game also puts a checkpoint off by 8 KiB now, which is what a lone game writes. The 512 bytes before were a guess that fitted neither a lone game nor one in a crowd.

On a quiet EPYC, in turns, with the short form of each storm:

| | Before | After |
|---|---|---|
| Whole games, thousands of moves a second | 96, 107, 108 | **190, 192, 203** |
| Their peak, MiB | 708, 730, 739 | 826, 835, 842 |
| The storm, verdict p99, s | 0.87, 0.93, 0.95 | 0.91, 0.94 |
| Tenfold | 23.1, 23.1, 27.3 | 18.4, 25.1 |
| Scattered | 1.3, 1.9, 2.2 | 2.3, 2.9 |

So it costs 100 MiB there. The scattered storm looked worse too, and went on doing so: the new build lost 10 of 14 more pairs, by about an eighth on a quiet machine. So I put both rules in one build.
In eight pairs they averaged 1.89 s (old) and 1.87 (new), and only three of the sixteen runs made any checkpoint during the storm. The rule is not the cause; whether it is chance or the build, I do not know.
The short tenfold storm says little: its server is still selling when the challenges come. One run of it never ended, which was
[an older bug](paying-once.md#asking-the-judge-too-early), and took the third figure from each storm.

## What is left

Connections at their worst on top of games at theirs have not been run together. By the sums that may still be a little over 1 GiB. A page that
must come from the disk itself stops the rules while it does. Disputes are counted by their items and not by the room that their lists have
reserved, which can be half as much again, or more for a dispute of one game.

**A dispute's own row lists its pages, and so still grows**: by 12 bytes on disk and 56 in memory for each 64 to 128 games, and for each 32
spots. A check may read that list, double it, or look through it for the next deadline. With 100,000 challengers on one answer the worst
check that the test of work sees allocates 232 KB. Challengers who scatter make a spot in every round, so it takes fewer of them. Each needs an account
from the operator and a bond, and each spot burns a fee. To bound it, the list must itself be in pages, with deadlines at both levels. That
would make `roll` a B-tree, and was judged to cost an auditor more than it gives. It has [since been done](../bugs/bug-X1-list-of-pages.md).
