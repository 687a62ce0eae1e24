# C26: an explorer's reads kept its mirror from starting

Fixed. Nothing was lost or wrong.

**Found by** a tester of the clients, on real processes.

**How it showed.** A mirror was restarted while its explorer had visitors. It exited with "database is locked" in 8 of 16 starts with the explorer paused, and in 1 of 8 with the explorer short of processor time.

**Cause.** While no mirror has the archive open, each of the explorer's requests rebuilds SQLite's index of the write-ahead log, under an exclusive lock. The mirror waited one second for that lock.

**The fix.** At its start the mirror tries again for as long as the archive is locked. Its log and `/readyz` say why it waits, and it still stops when it is asked to.
A second mirror is refused as before, by the lock on the data directory, which is taken first.

**Test.** tollgate `a_mirror_waits_at_its_start_for_whoever_has_locked_its_archive` fails without the fix.

**Cost.** Each try that fails is followed by a pause of 2 s. An explorer that stays paused with the lock keeps the mirror waiting until it runs or ends.
