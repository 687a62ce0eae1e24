# L7: a whole disk was called failed, with advice to empty it

**Found by** the first survey's reviews of durability, of the operator's tools and of what a stranger can reach.

The message for a failed disk now says to move the directory aside and keep it. These no longer get that message:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The log's last entry ended in zeros, as a power cut can leave it | The library forgives zeros only if they begin with a record | If the log does not open, whole sectors of zeros are cut from the end of its last file. The record is then merely torn | `a_log_that_ends_in_unwritten_sectors` |
| The same in the state's journal, with a hole in the last batch (found by reading) | `fjall` reports a wrong checksum | A journal is ended after its last whole batch, and the [digests](bug-L4-journal-rot.md) decide whether that is a checkpoint | `a_checkpoint_with_any_sector_unwritten` |
| A replica's disk was full | A failed write in the background hides its cause. And an error that only passed on "the disk is full" was classed anew | The first has its own message, which asks for room and a restart. The second keeps its reason | `a_write_that_failed_in_the_background`, `a_full_disk_is_not_called_a_failed_one` |
| A mirror's disk was full | SQLite's error became a string | The archive's errors keep their kind | `a_write_that_finds_no_room_says_so` |
| A second process deleted the snapshot that the first was receiving | It cleaned up before it took any lock | `state/` is locked first, and nothing is deleted until the state has been checked | `a_second_process_on_the_directory` |

The full disks were not run again on a real file system.

**Cost.** Each journal is read once more at a start.

## An independent review

Cutting the zeros held, by reading, at the turn of a file too: an empty successor is dropped before the last file is chosen. The converse did not hold: a flipped bit could pass for a tear. That is [L10](bug-L10-log-length-taken-for-a-tear.md), and is fixed.
`a_damaged_log_keeps_its_replica_from_starting` and `a_corrupt_log_stops_its_replica` changed only in the advice that they expect, and are as strict as before.

## A hole in the last flush

A power cut may keep later sectors of an unfinished write and lose earlier ones. That stopped the replica, since rot in acknowledged entries looks the same.

**Fix.** The file `log/flushed` says how far the log has been flushed (`os::watermark`). It is written after each flush and before anything is acknowledged, and is itself flushed within a second.
A log that does not open is cut at its first bad record only if that lies beyond the watermark, and a sector from there on is all zeros. What is cut is kept in `log/torn`.
Any other bad record is damage, as is any hole if the watermark is missing or damaged.

**What cannot be told apart.** After a power cut the watermark may be a second behind. If rot has also zeroed a sector of that second, acknowledged entries are cut.
The replica then has an old disk, which the rejoin rule supposes at every start, and it counts as one of the two that may be lost. A second flush for each commit would close that second, and double the wait.
A log that merely ends before its watermark is still taken for an old disk too.

**Tests.** `a_log_whose_last_flush_has_a_hole`, which now has the watermark that the power cut would leave; `whichever_sectors_of_an_unfinished_flush`, for every set of lost sectors;
`a_hole_in_what_was_flushed`; and `a_hole_at_the_start_of_a_new_file`. No real power cut was made.

**Cost.** A write of 16 bytes to the system's cache for each flush, one more flush a second on a thread of its own, and three at a start. The format is the same: a log without the file gets one.
The log's library warns of every file that is not its own, so that module's warnings are now off by default.

### An independent review of the watermark

It made 1,500 random power cuts in a log of entries, votes, truncations and records. Each lost random sectors or pages of the last flush, and half lost its end too. The watermark was that of any earlier flush.
Of these, 171 came at the turn of a file, and 655 left a hole. Every log opened, twice, with all that had been flushed and some first part of the rest.

Zeros at the very end of the log are still cut without a word, even before the watermark. That too makes an old disk.
`a_log_whose_last_flush_has_a_hole` gained a watermark that a real flush wrote, and one more assertion. It is as strict as before.
