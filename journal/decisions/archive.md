# The archive, and an explorer with a memory

Current. How it keeps games is replaced by [archive-tree](archive-tree.md).

## The problem

The explorer asked the judge for everything, within a [budget of queries](explorer.md). A trial as a new user found what that cost. After a
restart it said "Overturned 3" and listed none. It had no pages for accounts, no search by key, no wall-clock times, and never showed the right text.
The judge cannot serve these: it has no index by server, and it drops tokens and dissections.

A mirror sees every entry, so it can keep them. It must take 2,300 claims a second, and a storm's 400,000 challenges in about a second.

## What the archive is fed

The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| The feed's events alone | Challenges and picks are not events, and no event tells a balance |
| Work out each row from the acts | That is a second copy of the rules, and audits were being added to the first at the time |
| Copy every touched answer from the rules, with all its games | One move on an answer with 300,000 games would rewrite them all |
| **Copy touched answers and accounts from the rules. Take from the entry only what the rules forget** | Chosen |

Audits then took four columns and no logic. A gap needs little more: after a snapshot, the answers from the oldest pending one on are copied in portions.

The ledger says which accounts have changed, since a dispute's last chores pay challengers with no event. A replica never asks, so it pays one flag's test for each change.

Each transaction holds the index of its last entry, and the mirror waits for the archive before its own checkpoint. So the archive is never behind
the rules, and it ignores the entries that a restart applies again. The tests kill it at every entry of a scripted log, and end a gap at every entry.

## The explorer is a process of its own

It opens the file read-only for each request, which takes under a millisecond. So it needs no pool, and survives the mirror's directory being emptied.
It shares no lock, queue or heap with the mirror, and it stays up when that stops on a deviation. The price is that both run on one machine.

Readers can still hold up one thing. SQLite's own checkpoints give way to them, so visitors who never pause would make the write-ahead log grow without end.
The writing thread therefore checkpoints by itself, and waits up to a second for readers. 32 flushes can queue before verification waits for that thread.

## Results

`cargo bench -p tollgate-explorer` makes up a market with `market.json`'s uneven servers and users, and reads the pages over HTTP.
One run, in a development build (optimisation level 2), on a 32-core virtual machine with a load average of 40 to 105.

| With 14 million answers | |
|---|---|
| The file | 7.8 GB, or 558 bytes an answer |
| 2,300 claims and 2,300 payments a second | 0.17 of a core, of which 0.013 before the writing thread; about 53 MB written a second |
| A storm: 400,000 challenges and 101,796 moves | Durable after 1.3 s, in 1.3 s of processor time |
| 300,000 games on one answer | 0.8 s |
| 29 kinds of request, 40 of each, while the market trades | Medians of 0.6 to 1.6 ms; the worst took 5.2 ms |
| The same, with the file dropped from the kernel's cache before each | Medians of 1.4 to 9.6 ms; the worst took 29 ms |

The benchmark's state is made up, so it leaves out what the rules take to answer the archive's queries. The host may have cached the disk.
The times are of the JSON, not of drawing it.

With real processes, on the same busy machine:

- In one storm over no backlog, the whole mirror was at most 1.0 s behind, and took 7.5 s of processor time in a run of three minutes. A viewer's 2,506 requests all succeeded, and the slowest took 97 ms.
- In six storms 14 s apart it was at most 2.8 s behind, at a load average of 34. At one of about 120 it fell 15 s behind, and the verdicts were slow too, at a p99 of 43 s.
- 200 visitors who never paused were served 12,830 requests in 10 s, three in ten of them for a right output. The explorer took 2.4 cores and 114 MiB. The mirror, with an idle log, showed no lag.
- A mirror that started from a snapshot of those six storms copied only 50 answers, or 2,500 games, a second. Its portions have since been made four times as large, which was not measured.

## A wrong guess: smaller pages would write less

Each answer changes a random page in the indexes by id, server and user, and in the accounts. So the disk is sent 40 times what the file grows by.

| Page | Checkpoint after | Commits | MB a second, at 2 million answers | At 14 million |
|---|---|---|--:|--:|
| **4 KiB** | **64 MiB** | **4 a second** | 50 | 53 |
| 4 KiB | 256 MiB | 1 a second | 34 | |
| 1 KiB | 256 MiB | 4 a second | 31 | |
| 1 KiB | 256 MiB | 1 a second | 21 | |
| 1 KiB | 128 MiB | 4 a second | | 54 |

Small pages looked good at 2 million. At 14 million they saved nothing, the file was 13% larger, and one uncached request of 1,160 took 125 ms. They were dropped.
A real mirror gets its entries once a second, so it should commit less often than the benchmark does. This is still the archive's main cost, and a mirror should not share a disk with a replica.

## The right output

The judge never learns the right text, so the explorer runs the order again. That is the one request whose work a stranger can make large. It has one thread, a queue of eight, and
limits of 4,096 positions and a minute. A crowd can keep that queue full, and so delay right outputs and nothing else.
