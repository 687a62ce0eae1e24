# B296: an upgraded mirror mixed two histories

Closed. The last section is current.

**Found by** an independent test of the operator's tools.

**How it showed.** A mirror was upgraded with no `--backup`, after a restore that had undone three of its answers. Three lies got their numbers. The explorer then showed the honest server's answers as overturned, and none of the lies.

**Cause.** Such a mirror starts as a new one, and only its archive remembers. The archive took any later state for the end of a gap, and updated its rows by number.

**Fix.** Whenever a state first reaches the archive's last entry, it must have the archive's last answer under the same number. Otherwise the archive is marked as stopped, and the mirror ends with what to do.

**Rejected.** Keeping the old position, to hold against the snapshot's lineage. An upgrade's state has no lineage of the terms before it.

**Limit.** A restore that undid no claim, or after which the same purchase got that number, is not noticed. The manual says what is checked.

## What an independent test of the fix found

The mirror noticed nothing until the new log was as long as the old, which is a day for a nightly backup. It was ready meanwhile, and showed undone answers. The archive now also compares the last answer of a state that is behind it, whenever that state has a new one. So it stops at the first sale after the restore. That costs a read of the archive for each entry with a claim, while a restarted mirror catches up.

Until that sale, the explorer still showed the undone answers.

## Removing the case

No comparison can tell a shorter log with no new answer from a restart. So a mirror's archive now goes on only with the backup, whose heads show that it continues the verified log. With `--new-archive` the old archive is converted into a folder of its own, and the mirror begins another. The comparison and its three tests are gone.

**Cost.** An old mirror that has run beside the new judge has its history in two archives.

**Test.** upgrade `a_mirror_that_is_ahead_of_the_backup_is_told_how_to_keep_its_archive_and_can`.
