# B283: after an upgrade and a vouch, `backup` refused to replace the last backup

**Found by** an independent test of the operator's tools. It was never released.

**How it showed.** A backup was taken before an upgrade. After the upgrade and a true vouch, a backup to that name said that the operator had given entries up, which was false.

**Cause.** A log's lineage begins at the upgrade. An earlier entry counted as kept only while its epoch lasted.

**Fix.** It also counts as kept if it is of the upgrade's epoch, and before the upgrade. Both entries were committed in one epoch, so a log that has the later has the earlier. A mirror asks the same question when it takes a base.
Once the lineage has dropped a term, after 4,096 elections, its oldest entry may be one that only a vouch committed. The backup is then refused as before.

**Cost.** None.

**Test.** judge-state `a_log_goes_on_from_what_its_epoch_had_committed_before_an_upgrade`, which failed before.
