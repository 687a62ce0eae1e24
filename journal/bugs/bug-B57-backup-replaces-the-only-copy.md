# B57: a backup replaced the only copy of other data

**Found by** an independent test of the operator's tools.

**How it showed.** `operator backup` replaced another cluster's backup of the same name. And after a restore from Monday's backup it replaced Tuesday's, which alone held the answers that the restore had given up.

**Cause.** A file of another cluster was left out of every check, on purpose, and a test asserted that. Within one cluster, a later epoch counted as later, unless the milestones of the two logs differed. Those are far apart, so two backups of a long log usually have the same.

**Fix.** Another cluster's backup is never replaced. One from before the judge's present history is replaced only if that history goes on from the same epoch, at that entry or a later one. A skipped epoch, which is how a `vouch` accepts a loss, protects the file too.

**Rejected.** Moving the old file aside under another name. A nightly job would not fail, but its next restore would read the wrong file without a word. More milestones, which would only narrow the window.

**Cost.** The operator must use a new name, or move the file, after making a new cluster. The same goes for a file that is two restores or two vouches old, though it may hold nothing of its own. A plain `vouch` that was false goes unnoticed, unless a milestone shows it.

**Tests.** judge `after_a_restore_a_backup_does_not_replace_the_only_copy_of_what_was_given_up` and `a_backup_that_has_stalled_does_not_replace_a_later_one_and_none_replaces_another_clusters`.
