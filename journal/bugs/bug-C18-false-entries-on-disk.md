# C18: a lying source's entries stayed on a mirror's disk

Fixed.

**Found by** the second reviewer of [C9](bug-C9-lying-upstream.md#a-second-review)'s fix, by reading.

**How it showed.** An upstream sent 2 MiB of junk for each entry. The mirror cut them and caught up from a replica, but its log's files kept the junk. It had not looked at the free disk.

**The cause.** Entries were appended as they came, and cut if the stretch's hash was wrong. The log is append-only, so a cut frees nothing until later entries are purged. Each try could add 7 MiB, or up to 2 GiB if the next signed head was far off.
By reading, a liar that is a mirror's only source can try again at once, a full disk ends the mirror, and a restart frees nothing. No real disk was filled.

**The fix** (`mirror::stretch`). Nothing enters the log until its stretch has the signed hash. Up to 8 MiB wait in memory, which covers neighbouring heads. More go to a file, which may take half of the free disk,
and is removed after each try and at each start.

**Tests.** mirror `false_entries_never_reach_the_log_nor_fill_the_disk` failed without the fix. `a_true_stretch_that_is_too_long_for_memory` covers the file.

**What it cost.** Each entry is copied and hashed once more. A stretch of over 8 MiB is written twice, and needs twice its size free. No format changed.

## An independent review

By reading alone, and nothing broke. The tip moves only after a whole stretch is in the log and flushed. A kill in between leaves unsigned entries, which the next start cuts. A miss leaves nothing in the log.
