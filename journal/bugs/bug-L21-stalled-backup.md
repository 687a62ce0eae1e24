# L21: a stalled backup replaced a later one

**How it showed.** A backup was paused at its flush. A second to the same file was confirmed, at entry 38. The first went on, and the file then held entry 3.

**Found by** a tester of the operator's tools, as a lead. It was then shown with real processes.

**Cause.** Each renamed its draft over whatever was there.

**Fix.** Under a lock on the directory, a backup reads the start of the file that it would replace. It fails if that is a later backup of the same cluster.

**Test.** `a_backup_that_has_stalled_does_not_replace_a_later_one`.

**Cost.** The file that is replaced must be readable. A backup that stalls while it holds the lock holds up the next for five seconds.

**A tester found that the fix hung** under `flock` on the backup's directory. It now waits five seconds for that lock, and then goes on without it. `a_backup_is_kept_though_its_caller_has_locked_the_directory` shows it.

**That let a backup which was paused for longer, between its look and its renaming, replace a later one.** Nothing rests on the lock now. Each backup gives its whole draft a name that its rivals can find, removes theirs, and only then looks at the file.
So a stalled one has nothing left to rename, and fails. `nor_does_one_that_stalls_after_its_last_look` failed without the removal.
Where the lock is not had, two backups to one name can make each other fail. One that is killed just then leaves a file `.replacing-*`, which the next removes.
