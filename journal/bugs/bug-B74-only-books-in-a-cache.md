# B74: a named cache held the only books

The spare has been replaced: [the books have left the cache](../decisions/one-store.md#where-the-books-are).

**Found by** an independent test, which showed that a home may not last. [The first fix](bug-B73-to-B82-after-the-books.md) put the books in a named cache, so cleaning that lost them.

**Cause.** A gateway with no `--data` cannot know which of its two directories will last.

**Fix.** It keeps the books in both. The one in the cache is in use. A spare in the state directory gets each commit before that is reported, and a missing log is made from it.
The log lists the answers that have lately changed, so a spare catches up after a kill or a peer's writes.

| Rejected, by reasoning | Why |
|---|---|
| Telling a container's home by its file system | A home can fail to last on any |
| A copy at each stop | A kill and then a cleaning would lose the rest |
| Refusing to sell with no spare | A container's home is often read-only, and its command line worked before |

**Cost.** Such a gateway flushes twice for each order, and takes twice the disk. One with `--data` does neither. That was not timed.

**Tests.** `a_log_with_a_spare_outlasts_the_loss_of_either`, and those of `role/data.rs`.

## B118: the first spare followed a log backwards

An independent test removed only the `-wal` under a running gateway, woke a gateway that still had a removed log open, and cleaned a cache under two gateways. Each time an older log came back, and the spare was made to match it.
I had taken any log that opens for the truth. Now whichever of the two has got further prevails, and a write is made again if its log was replaced before the spare had it. A gateway also puts back a log whose `-wal` alone has gone.

The tests are `a_write_ahead_log_that_is_removed_under_its_gateway_loses_nothing` and `a_gateway_that_wakes_with_an_old_log_does_not_put_it_over_the_spare`.
