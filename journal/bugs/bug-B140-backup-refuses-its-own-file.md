# B140: after two true vouches, `backup` refused its own file

**Found by** an independent test of the operator's tools.

**How it showed.** Each scheduled backup failed, and said that the operator had given entries up.

**Cause.** The fix of B57 took any rise of the epoch by more than one for a loss.

**Fix.** The new backup's [lineage](../decisions/lineage.md) says whether it has the old one's last entry.

**Test.** judge `a_backup_replaces_one_from_before_two_vouches_that_lost_nothing`.
