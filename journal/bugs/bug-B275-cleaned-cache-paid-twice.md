# B275: a retry paid twice after the cache was cleaned under a running gateway

**Found by** an independent check of clients' records.

**How it showed.** A cleaner removed the cache's files and spared its folders, and the retry of an unfinished purchase bought anew. So did that of a request which was under way while the whole cache was removed, if the gateway was killed a few seconds later. 630d404a had both.

**Cause.** The fix for [B186](bug-B180-to-B188-books-and-closed-streams.md) put files back only if their folder had gone, and otherwise a missing file counted as taken by a peer. It also left out the purchases that requests held, and then wrote the mark that keeps the next gateway from using its copy.

**Fix.** A missing mark is enough to show a cleaner. The purchases under way are flushed to the gateway's log before the mark is written, and that log takes a new lock if its own has gone. The mark is dated every ten seconds, so that a cleaner which goes by age does not remove it alone.

**Cost.** One more system call in ten seconds. To put more files back would have widened [B277](bug-B277-cleaned-cache-revived-a-purchase.md).

**Tests.** `an_unfinished_purchase_outlasts_a_cleaner_that_spares_folders` and `purchases_under_way_outlast_a_cleaner_and_then_a_kill`.
