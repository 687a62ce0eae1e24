# The books have one home

Current. A move used to copy rows from one live set of books into another, and leave a note in the directory that only a starting gateway read. Independent tests of `36a35853` got a revoked key back, a limit spent twice and a published proof deleted, all by following the manual ([F14 to F18](../bugs/bug-F14-F18-F25-G1-two-homes.md)). Each was a different column or a different door. The common cause was that two copies could both be live.

## The seal

| Option | For | Against |
|---|---|---|
| Read the note beside the file at each commit | Small | A commit can pass the check before the note is written. A copy of the file has no note. A running gateway of the last release never looks |
| Raise the format of moved books | Keeps old programs from opening them | Not from committing to a file that they have open |
| **A row in the books, looked for in every transaction** | The seal and the last commit are ordered by the books' own lock. Copies and backups carry it | A read in each transaction |

In SQLite that read is one prepared statement on a table with no rows. In PostgreSQL a round trip for each transaction would have been added, so the check is a function that raises an error, sent with `BEGIN`. The gateway then reconnects, and reads where the books have gone.

A gateway of the last release is stopped by the tables themselves. Each of its commits to a file adds a row to `changes` with an empty `id`, which a trigger refuses under a seal. In a database it writes to `commits`, which format 4 does not have. Format 2 has no such row, so a move is refused while one of its gateways holds its lock file.

## Who is the home

A URL cannot name the home, since a failover or a restore onto another host changes it. A first design gave each store a random id. It deadlocked on paper: A to B is cut short, B moves on to C, and A can then go nowhere. So the target notes the move *before* the source is sealed, and that note travels with its books. The home is whoever has the note.

The same note holds the copy's place in the source's lists, so a move that is made again goes on from there. No `--undo` was needed. The opposite move is allowed by the same rule, and a merge loses nothing, so it is the undo. Two opposite moves could each lift the other's seal, so each first raises a counter that the other's last transaction checks.

A home that is lost for good needs a way out. That was "remove the note", and is now `tollgate books reopen`.

## Replace or add

A sealed target whose move has completed has nothing that the source lacks, so it is emptied first. Rows are then added in pages, since a target's gateways may be selling. A first version replaced a sealed target in one transaction. That was given up on reading it again: each purchase updates its key's total, and PostgreSQL walks all of a transaction's earlier versions of a row at each update, so the time would grow with the square of a key's answers. A new target is held back until the last page, or a gateway there would begin with a part of each key's spending.

Rows have names, so they merge exactly. Spending on pruned rows has none. Options:

- Put a pruned row back, and lower the total. Rejected: on the first start after an upgrade, millions of old answers would have come to the top of the lists.
- The larger of the two totals, as before. It counts a row twice if one side has pruned it and the other has not.
- **Compare both sides' spending up to one time:** the earlier of when they parted and how far either has pruned. This is exact until a side prunes rows from after the parting. Beyond that, and for copies that format 3 made, whose time of parting is unknown, spending on rows that only one side had and that are older than the other's 5 million can be counted too low.

## Periods

A limit that resets was held against a total that was noted at the period's first request. That figure cannot be merged, and a refund of an earlier answer undermined it. Lowering it by a trigger would have mended the refund, but each request carried a copy of it from its start. The books now keep each key's spending by the day of the order, by triggers. A merge then needs no rule for periods, and the write at each period's first request is gone. It costs one more row update for each claim.

## Checked

`books_equal_a_model_through_random_sales_and_moves` runs 16 seeds of 70 steps on two directories and a database, and its first version held on 234 more. Its model makes a move a union of sets. It cuts moves short after any write, turns them round, keeps gateways running, prunes, copies books, and leaves them as format 3 did. That last state is staged with today's code and a note; the scripts of F14 to F18 are the check on real processes.
