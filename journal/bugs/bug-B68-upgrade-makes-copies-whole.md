# B68: an upgrade made old copies of disks whole

**Found by** an independent test of the operator's tools.

**How it showed.** Three replicas' directories were copied before an upgrade. After ten more sales the copies were put back, with the other two replicas down.
Each replica said to run `tollgate upgrade`, and the upgrade's backup converted them. `operator vouch` then passed with no `--accept-loss`, and the ten acknowledged answers were 404.

**Cause.** A copy counts as lost, since it may be of any age. But the upgrade wrote every new disk as whole, and moved aside the stamp by which a copy is known.
It had checked that no disk holds more than the backup, which says nothing of what the upgraded judge has done on other disks since.
A new disk also had no stamp until its first start, so a copy from between the upgrade and that start passed for the original.

**Fix.** A converted disk is whole only if the old one is no copy, its own record calls it whole, and its log reaches the backup's last entry. At least three do in an ordinary upgrade, since that entry is committed.
Any other counts as lost until it has caught up. A local market with three such disks is refused before anything changes, unless `--accept-loss` is given. New disks are stamped at once.

**The first fix failed.** The old binary renews the stamp when it starts on a copy, and notes the loss only in its record. I assumed that this record's layout differed in each release, and went by the log's end
in its place, since the backup is taken in a term that no earlier copy has seen. An independent test of the fix took its copies between the backup and the conversion, ran the old binary on them,
and lost the ten answers again. The record begins with the same fields in both releases that have stamps, so it is now read. The log's end still guards the two oldest releases, and images of whole file systems.

**Cost.** A replica that lagged at the backup counts as lost until it has caught up with the new judge.

**Tests.** `nobody_can_vouch_for_copies_from_before_an_upgrade_or_from_just_after_it`; `a_disk_that_the_old_program_has_marked_as_lost_stays_lost_and_no_other_does`; and `a_copy_of_a_local_market_is_not_converted_by_its_originals_backup_unasked`.
The other tests of upgrades now pass `--accept-loss`, since every fixture is a copy.
