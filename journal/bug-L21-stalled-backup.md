# L21: a stalled backup replaced a later one

**How it showed.** A backup was paused at its flush. A second to the same file was confirmed, at entry 38. The first went on, and the file then held entry 3.

**Found by** a tester of the operator's tools, as a lead. It was then shown with real processes.

**Cause.** Each renamed its draft over whatever was there.

**Fix.** Under a lock on the directory, a backup reads the start of the file that it would replace. It fails if that is a later backup of the same cluster.

**Test.** `a_backup_that_has_stalled_does_not_replace_a_later_one`.

**Cost.** The file that is replaced must be readable. A backup that stalls while it holds the lock holds up the next. Where the file system locks no directory, a stall between the look and the renaming can still do the harm.

**A tester found that the fix hung** under `flock` on the backup's directory. It now waits five seconds for that lock, and then goes on without it. So a backup that is paused for longer between its look and its renaming can still replace a later one.
`a_backup_is_kept_though_its_caller_has_locked_the_directory` shows the first.
