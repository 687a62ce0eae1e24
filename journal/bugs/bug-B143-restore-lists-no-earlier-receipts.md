# B143: a restore of an old backup left its receipts unverifiable

**Found by** two independent tests of the operator's tools.

**Cause.** Only `upgrade` wrote `earlier-receipts`, though `restore` converts the same backups.

**Fix.** `restore` writes it in the cluster's directory, or in the data directory if that is read-only. It keeps a list that is there, since an upgrade made that from the old judge's last state.

**Test.** upgrade `an_old_backup_is_restored_as_the_rows_that_an_upgrade_makes_of_it` now compares the two lists.
