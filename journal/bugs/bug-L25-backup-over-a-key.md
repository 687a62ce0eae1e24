# L25: a backup replaced a key file

**Fixed.**

**Found by** a tester of the operator's tools.

**How it showed.** `tollgate operator backup a.key` succeeded, in three runs of three, and the key was gone. No backup holds the keys.

**Cause.** A file that did not read as a backup was taken for a damaged one.

**Fix.** A backup replaces only an empty file, or one that begins with "tollgate backup ".

**Test.** judge `a_backup_replaces_no_file_but_a_backup_or_an_empty_one` fails without the fix. Two lines of `a_backup_that_has_stalled_does_not_replace_a_later_one` asserted the old behaviour, and are gone.

**Cost.** A backup whose first 16 bytes are damaged must be removed by hand. The refusal comes only after the state has been read. Another cluster's backup is still replaced.
