# C1: a request was charged for its length, and not for what it became

**How it showed.** One stranger opened 160 `Feed` calls of a mebibyte each, which named 524,000 servers with empty keys, and never ended them. A replica
held 2,885 MiB, of which 483 were charged. `Ask`, a mirror's relay and a server's `Sell` had the same fault.

**Found by** the first survey's review of what a stranger can reach, with real processes.

**The cause.** A listener charged three times a message's length. An empty key is 2 bytes on the wire and 32 once decoded, and a small number is 1 and 8.

**The fix.** `listener::grpc::Requests` reads a request whole, and `wire::footprint` adds up its lists by a walk over its tags. The connection is charged for that
before the decoder sees the message, and the decoder never sees it if the charge evicts its sender. The layouts are generated from the `.proto` files, so a new list cannot be left out.

- A message that the walk cannot follow is refused. Prost would decode the whole of a list that runs past the end of its parent, and fail only then.
- A second message on a call that takes one is refused undecoded.
- `Submit` has no list in protobuf, but its Borsh has two that swell: a piece's chunks and a manifest's stages. A batch is now charged for them, and from when it is read, not from when it has credit.

**Tests.** Each failed with the new charge taken out: judge `a_request_is_charged_for_what_it_becomes`, `a_batch_is_charged_for_what`; wire `a_request_that_is_never_finished`,
`an_order_that_is_never_finished`. `no_list_takes_more_than_was_reckoned` holds the walk against what prost allocates.
The same attack now leaves a replica at 379 MiB and a mirror at 245, and both hang up on it (one run).

**What it cost.** One more copy and one walk for each request but `Submit`; this was not timed. A feed of 30,000 servers is charged 5 MB where it was charged 3. No format changed.

**What is left** (by reading).

- Up to six queries keep their place before the rules after their askers have gone. They are then on nobody's tab, with at most 8 MiB each.
- The peers' port takes messages of 256 MiB from a caller that has proved to be a replica, and does not count their lists.

## An independent review

Five floods were sent at replicas with `RLIMIT_DATA` at 1 GiB, for ten seconds each and then together: thousands of calls that send only a long message's prefix, large queries that are abandoned at once,
a list split over 170,000 repeats of its parent, feeds of 30,000 real keys, and batches that wait for their quota. No replica died. The largest held 661 MiB, and the pace was 0.81 to 1.00 (one run each, on a busy machine).
A reading of the walk against prost found no list that it misses. The fix changed no assertion of an existing test.

The peers' port charged for no call at all, so a key file could do there what a stranger no longer can here: see [C2](bug-C2-stolen-key.md#an-independent-review).
