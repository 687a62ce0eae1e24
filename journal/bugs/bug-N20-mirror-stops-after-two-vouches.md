# N20: a mirror stops after two true vouches

**Found by** going through what the journal admits: [histories](../decisions/histories.md).

**How it shows.** A mirror is down through two vouches that lose nothing, while the log is purged. It stops as `restored`.

**Cause.** Replicas told only where their last epoch began, so the mirror cannot see that its tip was kept.

**Fix.** [The lineage](../decisions/lineage.md), as for [K4](bug-K4-mirror-stops-after-salvage.md).

**Tests.** mirror `a_mirror_that_is_two_vouches_behind_a_purged_log_goes_on`, which was expected to fail.
tollgate `a_mirror_that_no_head_tells_of_a_restore_takes_no_snapshot_of_it` asserted this very stop, after two restores that undid nothing. That was noticed only when it failed. It is now `a_mirror_that_was_down_for_two_restores_which_kept_its_entries_goes_on`.
