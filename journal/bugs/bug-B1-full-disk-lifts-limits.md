# B1: a full disk lifted every limit

**Found** by an independent test of the gateway. With the disk full, a key with a limit of 100 paid 2,000, and 1 of its 100 answers was listed.

**Cause.** Jobs on the log reported success before their commit. A failed commit was only logged, and the check of a limit only read, which still worked.

**Fix.** No order is signed until its row is committed and flushed: see [the design](../decisions/the-books.md). A gateway that cannot write is not ready, and tries a write of 128 KiB every second until it can. Keeping failed writes in memory was rejected, since a restart would lose them.

**Cost.** A flush before each order, and no sales while the disk is full. In the same case, 99 requests now got a 503, and the next one after room was made got its answer.

**Test.** `nothing_is_ordered_while_commits_fail`.
