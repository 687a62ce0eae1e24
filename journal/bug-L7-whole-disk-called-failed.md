# L7: a whole disk was called failed, with advice to empty it

The message for a failed disk now says to move the directory aside and keep it. These no longer get that message:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The log's last entry ended in zeros, as a power cut can leave it | The library forgives zeros only if they begin with a record | If the log does not open, whole sectors of zeros are cut from the end of its last file. The record is then merely torn | `a_log_that_ends_in_unwritten_sectors` |
| The same in the state's journal, with a hole in the last batch (found by reading) | `fjall` reports a wrong checksum | A journal is ended after its last whole batch, and the [digests](bug-L4-journal-rot.md) decide whether that is a checkpoint | `a_checkpoint_with_any_sector_unwritten` |
| A replica's disk was full | A failed write in the background hides its cause. And an error that only passed on "the disk is full" was classed anew | The first has its own message, which asks for room and a restart. The second keeps its reason | `a_write_that_failed_in_the_background`, `a_full_disk_is_not_called_a_failed_one` |
| A mirror's disk was full | SQLite's error became a string | The archive's errors keep their kind | `a_write_that_finds_no_room_says_so` |
| A second process deleted the snapshot that the first was receiving | It cleaned up before it took any lock | `state/` is locked first, and nothing is deleted until the state has been checked | `a_second_process_on_the_directory` |

**Not covered.** Zeros in the log that whole records follow still stop the replica. A file system that writes unflushed pages out of order could leave those, but so can rot, and to cut there might destroy the last copy of an entry.
The full disks were not run again on a real file system.

**Cost.** Each journal is read once more at a start.

## An independent review

Cutting the zeros held, by reading, at the turn of a file too: an empty successor is dropped before the last file is chosen. The converse did not hold: a flipped bit could pass for a tear. That is [L10](bug-L10-log-length-taken-for-a-tear.md), and is fixed.
A hole in the last flush, with whole records after it, stays open. `a_log_whose_last_flush_has_a_hole` is its expected failure. To tell it from rot, the log would have to record how far it had been flushed. That has not been tried.
`a_damaged_log_keeps_its_replica_from_starting` and `a_corrupt_log_stops_its_replica` changed only in the advice that they expect, and are as strict as before.
