# G17: `operator backup` replaced any backup of the first releases

**Found by** an independent test of `36a35853`.

**How it showed.** `operator backup FILE` of a new, empty cluster exited with 0 and replaced a sound backup of another cluster, if `b373414` or `81b9cd0` had written that.

**Cause.** Those releases put the position only in a backup's last part. The reader of the header wanted it in the first, and said "damaged". Whatever could not be read was taken for no backup at all, so every check was skipped: the cluster's id, the position, given-up entries and lost tokens.

**Fix.** The kind is "what I cannot read may go". `cluster_of` now reads the cluster's id from the 50 bytes of the header, before any frame. Another cluster's backup is kept even if it is damaged, and so is a backup in a format that this release does not know, which a later one may have written. The position is taken from whichever part has it. What may still go unchecked is a file that ends within its header, or this cluster's own backup with a bad checksum among its first rows.

**Tests.** `a_backup_of_the_first_format_is_replaced_only_by_a_later_one_of_its_own_cluster` runs the command on the fixture of `b373414`. Without the fix it failed with "the backup has been replaced". `a_backup_replaces_no_file_but_a_backup_or_an_empty_one` has two more cases, which were not run without the fix.

**Cost.** To replace such an old backup of the same cluster, the command reads it to its end once.
