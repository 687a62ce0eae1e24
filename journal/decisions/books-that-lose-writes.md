# Books that lose writes, and books that go back

Current. Unflushed writes were designed for SQLite, where a lost write dies with its gateway. A gateway outlives a crash of PostgreSQL ([F30 to F34](../bugs/bug-F31-F34-G3-lost-writes.md)).

## Flushing

The unflushed writes were a keyless purchase's take, close, standing and release, holds and their ends, receipts, signed tokens, log-probabilities, counts of requests, leases, and the pages of a move. Living requests rely on nearly all of them. Restoring them on reconnecting would need a log of its own in each gateway, so PostgreSQL now flushes every write. `synchronous_commit = local` and `remote_write` are raised to `on`, as `off` was.

**What it costs.** The median time to a stream's first token on `tiny`, over 200 calls with no `Idempotency-Key`, in milliseconds. `36a35853` and this change ran by turns, three times each, on a quiet 32-core EPYC, in release builds without LTO. Each cell has the median run, and the range. A customer's key has a daily limit and a rate. The slower flush is `commit_delay = 1000` with `commit_siblings = 0`.

| Books | Key | `36a35853` | Now |
|---|---|---|---|
| SQLite | Plain | 7.5 (7.4 to 7.6) | 7.4 (7.4 to 7.9) |
| SQLite | Customer's | 8.2 (8.0 to 9.0) | 8.3 (7.9 to 8.4) |
| PostgreSQL on the same host | Plain | 9.7 (9.5 to 9.7) | 10.0 (9.7 to 10.6) |
| The same | Customer's | 12.2 (11.8 to 12.3) | 13.3 (13.2 to 14.6) |
| The same, 1 ms more for a flush | Plain | 12.1 (11.5 to 12.1) | 13.8 (12.9 to 13.8) |
| The same | Customer's | 14.9 (14.3 to 15.0) | 20.1 (20.0 to 20.2) |

So a plain call waits for about one more flush, and a customer's for about four. With 32 callers one gateway sold 279 a second on PostgreSQL, and now 268. With the slower flush it was 252, and is 247. On SQLite it was 707, and is 711. The figures cover all of this round's changes to the books, and those that had landed before them.

## Owed writes

An owed write was run again after a commit in doubt, and each had to be safe to repeat. One was not. Now the worker numbers them, and commits the last number with them, so none is repeated. The queue never refuses one. To bound memory, a gateway refuses new requests while 65,536 jobs wait.

A job that fails for its own data is found by halving its batch. A first idea was to tell it from a failing store by trying an empty write. That would run a batch again whose commit was in doubt. So errors are told apart by their kind, and only those that are sure to have rolled back are halved.

## Going back

| Event | Sign | Who sees it |
|---|---|---|
| Any loss | A gateway misses its last commit | Only one that kept running |
| Restore of a dump | Another system identifier, or table OID | Any |
| Recovery to a point in time, or failover | Another timeline | Any |

The timeline alone would take a synchronous failover for a loss, and interrupted calls would pay again. So a running gateway that finds all its commits vouches for the new timeline, unless its peers had written for over 2 s longer, and a starting one waits five seconds for that. If a lagging replica has lost only a peer's commits, that peer finds it when it reconnects. The time of the last such finding is in the books, so the others do not repeat it.

## What is still not seen

[Two more cases](../bugs/bug-second-test-of-the-books.md#still-open) came out of a later test. The oldest is a disk that is rolled back, under SQLite or under PostgreSQL with no recovery, while every gateway is down. Comparing with the judge was thought through, and not built:

- Claims by a gateway's users that its books lack prove nothing, since gateways with other books buy for the same users.
- Nonces drawn from a counter in the books would let a gateway ask whether its *next* nonces have been spent. That finds a rollback only if a keyless purchase followed the snapshot.
- The harmful case needs none. A sample is unsent at the snapshot, and is then sent. The judge is told nothing of that, so the rolled-back files and the judge are exactly as after a kill at the snapshot. There the retry is promised that answer.

So only a record of each sending outside the disk can tell them apart.

## False copies of a file

A note beside the books was taken for a foreign one if its file's time was a second later than the time in it. A slow write or a power cut does that too. Dropping the comparison would miss a folder that is copied and put back within the note's ten seconds. So the gateway sets the file's time back to its birth after each write, and only another program leaves a later one. Besides, books that a process holds open are no copy, which also covers a note that is read half written, or removed.
