# L27: a judge that was founded by accident replaced the lost one's backup

**Fixed**, within the limits below.

**Found by** a tester of the operator's tools, as a lead. A test then showed it.

**How it showed.** Five empty disks found an empty judge under the old id. Once its position was the higher, a scheduled `backup` replaced the only copy of the real state.

**Cause.** [L21](bug-L21-stalled-backup.md) compared positions, which order only the entries of one log.

**Fix.** Each backup has the log's milestones: its hashes at the 1st, 2nd, 4th... entry of each term. The new backup must have the last milestone of the one that it replaces.

**Test.** judge `a_judge_that_five_empty_disks_have_founded_does_not_replace_the_lost_ones_backup` fails without the fix. It also backs up the same judge twice, and again after a restore.

**Cost.** After a salvage or a restore that went back to before that milestone, backups to that name fail until the file is moved. It is then the only record of what was undone.

**Limits.** A judge keeps 1,024 milestones, those of thirty terms at least. If it has forgotten that far back, positions alone decide, as before. So they do if the logs part only after the file's last milestone.
