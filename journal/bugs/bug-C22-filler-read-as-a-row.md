# C22: one query from a stranger aborted any replica

Fixed.

**How it showed.** After any `operator prune`, a query for a game of answer 2^64 - 1 aborted the replica that got it. It needed no key. Three such queries stopped the judge, and could be repeated after each restart.

**Found by** a tester of the core, on real processes.

**The cause.** The store writes an empty filler row under a key after every answer's, so that its library can drop old files. That key is also the last possible answer's.
Scans, digests and snapshots left it out, but a read of one row did not, and the rules could not decode it. By reading, [C5's fix](bug-C5-journals-pile-up.md) wrote the filler with no prune too.

**The fix.** A read of one row leaves it out too, in every table that can have it. So no query or act can see it.

**Test.** judge `the_filler_is_never_read_as_a_row`. The fuzzers and `bedlam` missed it because their stores are in memory, and have no filler.

**What it cost.** Nothing. No format changed.

**A tester's attack.** Extreme numbers in queries, acts, feeds, log requests and the explorer's addresses caused no panic, before or after a prune. Claims were not tried.
