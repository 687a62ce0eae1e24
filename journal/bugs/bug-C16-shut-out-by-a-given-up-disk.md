# C16: a disk that had been given up shut living replicas out

**Fixed.** It came with the fix of [C12](bug-C12-forgotten-start.md).

**Found by** the reviewer of C12's fix, who showed it in a test.

**How it showed.** Two replicas restarted beside a silent peer, which gave each start a place in the log. Four disks were then lost, and the judge was salvaged from the silent peer's.
Later one of the lost disks was started again. It told of the two old starts, and the two living replicas were shut out, though every clock was right. A restore has the same shape.

**Cause.** A place in the log counts before the clock, and a new process inherits it from its peers' rosters. After a salvage or a restore those may never have heard of it.

**The fix.** A process that has no floor takes a place no earlier than the start of the latest epoch that it hears of.

**Test.** `a_disk_that_a_salvage_gave_up_shuts_nobody_out_when_it_comes_back` failed without it.

**What it cost.** A replica that rejoins for the first time in an epoch takes one more roll call, and one more flush on each peer.
