# One store for the gateway

Current.

**The problem.** A purchase lived in nine stores, and peers signalled through file locks and dates. The database among them had grown a spare, folder locks, presence marks, drafts with their own patience, and a parser of SQLite's write-ahead log, each for one bug. A paused peer could still stop the others ([B81](../bugs/bug-B81-paused-peer.md)), and the simulator ran none of it.

**The interface.** A job is a closure over `Sql`, which has `execute`, `query` and the time. `Books` runs it as one transaction: a read, a write, or a write that the next flush covers. The simulator's database is SQLite in memory, run in the caller, and can refuse a write, lose its acknowledgement or lose power. Gateways know of each other by a lease in a row.

A trait with a method for each operation was the other option. It would let each database use its own dialect, but the logic would then be written once for each. What is still SQLite's own: the schema with its three triggers, the hints `INDEXED BY` and `+serial`, and the column `user`, which PostgreSQL wants quoted.

## A paused peer

Nobody can take SQLite's lock from a stopped process. The options were weighed by reasoning, and only the last was built.

| Option | Its gain | Why not |
|---|---|---|
| One process owns the file, and the others send it transactions | No lock is shared | That process can be paused too, and a closure cannot be sent to it |
| A database for each gateway | No lock is shared | Every limit and list must merge them, and two gateways could both spend a limit's last credits |
| Copy the file and give the copy its name, as before | The name never changes | SQLite finds `-wal` and `-shm` by that name. Renaming all three needs a lock on the folder, which is B81 |
| Numbered generations, with a fence that stays | Easy to reason about | A fence whose copy fails, as on a full disk, stops the books even after the peer has woken |
| **Numbered generations, where the draft is the fence** | No lock, and nobody waits for another's copy | Several waiters may each make a copy at once |

A waiter makes a draft, copies generation N into it, and links it as N + 1. A writer commits, removes all drafts, and then looks for a later generation. A commit shows that the lock is free, so to call the copy off is right, and the doubling patience of the earlier drafts went.

If the writer finds a later generation, it looks there for its commit's random mark. So a write takes effect once, where before each had to be safe to repeat. That matters for "only the request that took this row may send".

Three things were not in the first sketch:

- **A reader can be locked out too,** while a peer recovers or removes the `-wal`. `VACUUM INTO` then cannot make the copy. So the waiter copies the bytes, and drops the draft unless the `-wal` is the same before and after.
- **SQLite makes a removed draft again** when it opens it. Each draft therefore has a folder of its own, and is checked by its open file. Renaming the folder of drafts away looked like a quicker way to call them off, but a `link` that has already resolved its path would still succeed.
- **A peer that is paused in a read** blocks nobody, but keeps the `-wal` from being reused, which would fill the disk. A writer moves on to a new generation once that file is over 64 MiB and longer than the database.

Three real gateways shared books under load, on a crowded machine. A pause was kept whenever `/proc/locks` showed that its gateway held a write lock.

| Run | Pauses | Longest wait of the others | Sold | Spending against the receipts |
|---|---|---|---|---|
| While selling, with 8 backups | 34 | 4.2 s | 1,105, with no error | Exact |
| While starting, stopping or selling, with kills, after an upgrade from `89623a48` and a cleaned cache | 41 | 4.6 s | 570 | Exact |

Those books were small. The copy of large ones was not timed, and sales wait for it.

## Damaged and swapped books

The plan was to delete the note of progress. That was wrong: SQLite takes a damaged frame for the end of its log and opens an older, sound state, and nothing inside a database can show that it has gone back. A checkpoint after each commit would only narrow the loss, for two more flushes. So the note stays, as the one witness, and the stamps and the parser went.

A backup under another file's `-wal` is now refused as damaged or behind, where the `-wal` used to be set aside. Books that have gone while their note remains are refused. Books that are removed or replaced by a rename under a running gateway are put back from its open file.

The note also holds its own inode and the time at which it was written. A copy of the directory changes the first, and a copy over it leaves a later `ctime`. Either shows that the books are a copy. A wrong guess there only forgets what a copy must forget. A disk's snapshot that is rolled back cannot be seen.

## Where the books are

[B74](../bugs/bug-B74-only-books-in-a-cache.md) kept them in a named cache with a spare in the state directory, because a gateway cannot know which of the two lasts. That cost a second flush for each order.

They are now only in the state directory. The cache gets a pointer, so a moved cache finds its books, and a cache that has outlasted them refuses to start. That refusal comes after the loss. So a gateway also refuses beforehand if the state directory is on overlayfs or tmpfs and the cache is not, and names the `--data` that keeps the books where they were. Staying in such a cache with a warning would have kept that command line working, but a cleaning would then lose the books.

Format 2 is migrated in place by one transaction. From a cache, the further of the books and their spare is copied, once no earlier gateway holds its mark.

## The backup

The manual's `.backup` starts again whenever another process writes: with 500,000 rows and four purchases a second it had not ended after 60 s. In a wrong directory it replaced the last backup with an empty database. `tollgate books backup` uses `VACUUM INTO`, which reads one snapshot, and checks the copy before it renames it. Books have a random origin that copies keep, so a backup of other books, or of a later state, is not replaced.

## Three bugs, all fixed

| Bug | Fix | Test |
|---|---|---|
| `adopt` dropped its write's result, so a keyed retry could be delivered and never charged to its key | It is awaited, and a failure is a 503 | `an_answer_that_was_bought_elsewhere_is_not_delivered_until_it_is_in_the_books` |
| An open order from format 1 counted as a rival of its own retry, for an hour | Such an order is no rival | `neither_an_order_from_before_a_prompt_changed_nor_one_of_format_1_is_a_rival` |
| After a restore, an answer that had ended at a stop string held a whole context of its key's limit | It holds its price, since the judge refuses a longer claim | Gone with that rule, since [a restore now voids the order](../bugs/bug-small-faults-of-the-gateway.md#others) |
