# A gateway's records in a log, and 10,000 streams

Its log is replaced by [one-store](one-store.md). The places for 10,000 streams are current.

## The problem

A purchase with no key had a file, which it kept open and locked. A stream had a second, flushed for each run of tokens. An outside trial got 2,700 purchases a second from four cores, and 1,337 if they were streamed with no key.
With 1,000 slow streams the p99 of a pause was 1.1 s. A gateway had 1,024 places, and its port room for 2,730 connections.

## Options

The files are also how gateways share purchases: a request has one while it holds the file's lock, and the kernel frees the locks of a dead process. Many fixes rest on that rule. These options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Reuse files by renaming them, as a busy gateway did | Still a descriptor for each purchase, so 10,000 streams need over 20,000. It did nothing for tokens |
| Rows in the SQLite log of usage | It is not flushed, and has one writer. Peers would need leases in place of locks |
| One file of slots, with a lock on each range | Linux searches a file's range locks as a list |
| **A log that stands in for the files** | |

A process appends what it would have written to a file, and holds one lock on its log. A purchase that ends well never has a file. One that is left unfinished gets its file then.
Whoever finds the log of a dead process makes the files that are still in it. So the rule of locks, and every older file, are as they were.

There are two logs of the one kind, for purchases and for tokens. The next gateway reads the first again and again while the last still holds a purchase, so it must stay small.
Segments go oldest first, and a file that would pin one is copied forward. To rewrite the whole log would have paused every stream. An audited purchase keeps its real file, since peers must see it while its gateway lives.

**What failed.** A file is made on another thread, and I thought that no retry could reach a peer in that moment. gateway `a_retry_with_no_key_pays_once_at_another_gateway_that_shares_the_cache` did, and paid twice.
A process now frees a second lock while it is moving a purchase, and a peer waits up to a second for that.

**What it costs.** Signed tokens are held twice in memory.
On a read-only disk, a dead gateway's purchases are taken up only by its successor, and its tokens by nobody until the disk can be written.

## Places

With more places alone, an overloaded gateway would queue for half a minute before it refused anyone. So the 1,024 places now last only until the order goes out, and a larger pool counts the wait for the server.
The port's room follows the limit on files, within a quarter of the machine's memory.

**10,000 streams have not been shown.** `testing/bench/streams.py` has run only on six crowded cores, where the gateway got a fifth of one. Opened at a fixed rate, streams filled the intake and were refused.
Opened as fast as they began, about 3,000 were held with none refused. Then thousands ended with an error, probably because their starved servers fell silent for too long.

## A stream that ends at the last credit

Its claim is short, and so is that of a stream whose reader left. A retry must take the first and pass over the second. It guessed by the balance, so after a top-up it paid again.

To note each limit that credits set would be a flush for every chat of a small balance. The hang-up is noted instead, with the limit at that time, before the shorter order is signed. A claim that reaches that limit is whole even if the reader had left.
Tests: gateway `a_stream_with_no_key_that_ended_at_the_last_credit_is_paid_once` and `a_chat_with_no_limit_that_its_reader_cut_short`.

## Damage (X46)

A file for each purchase had said all in its name. In a log, a flipped bit or a cut lost records, and each lost record let a retry pay again. The log of calls had no checksum at all, so a flipped bit there could give a retry another nonce.

| Option | Why not |
|---|---|
| Refuse keyless retries for a while after any damage | A cut at a frame's end, or a lost file, leaves no sign |
| Each record twice, side by side | One bad block or one cut takes both |
| Two files, both flushed | A second flush before every order and every streamed token |
| **Two files, of which the first is flushed** | |

These were reasoned, and only the last was built. It costs one more write for each batch. Damage to the first copy still loses a record if a power cut has also taken the second, or if both are struck in the same place.
