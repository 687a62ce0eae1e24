# X7: a start is slow in a flood of queries

This bug is open, and no fix was tried.

**How it showed.** In [the ninth check](ninth-check.md), 100 bonded keys kept 500 large queries open at each follower. A server or watcher that was restarted took 5 to 9 s to get back to work,
where it takes under one with no flood. It spent 1.2 to 2.5 s of its allowance. No game was lost in three runs.

**A likely cause.** The link to those runs is inferred: no slow start was traced. A start makes several reads in a row, and log time does not wait for reads.
A replica serves first the owner that has had least ([W4](bug-W4-slow-reads.md)). A newcomer is put level with the owner that was let in last, and so behind all others who stand there.
Flooders who start together stand level, so its query waits for a page of each.

**Test.** judge `a_party_that_starts_is_not_held_up_by_flooders_who_started_together` is marked as expected to fail. In paused time, 100 owners keep 500 pages of 14 ms in the line.
Five small reads in a row take 1.4 s each.

**What speaks against it.** Each read waits a whole round only while the pages cost exactly the same. When they differed by up to a microsecond, two of the five did, and by up to a millisecond, one.
Three seconds into that last flood, no read waited for more than one page. So this may explain only a part of what was seen. Slow connections to a flooded follower, and the flood's share of the
four cores, are not ruled out.

**What to try.** Time each connection and read of a start under the flood. If the line is the cause, let an owner with nothing waiting go ahead of those who stand level with it and have more.
