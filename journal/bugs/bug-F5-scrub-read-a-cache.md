# F5 and F12: the scrub read a cache, and direct writes assumed sectors of 4 KiB

**Found by** an independent test of `36a35853`.

## F5

**How it showed.** 4 KiB of the open segment rotted under three running replicas in turn. Each stayed ready, and repaired nothing. After a restart and the loss of the other two disks, 6 of 30 confirmed answers had no tokens.

**Cause.** The last 32 MiB of a segment are also in the ring of direct writes, and every read was served from there, the scrub's too. The test showed only that ring. The system's cache hides rot in the same way, and for longer.

**Fix.** `durable::DirectFile` reads past every cache, and each check of stored bytes now uses it.

| Check | What had answered it | Now |
|---|---|---|
| The scrub of records | The ring, or the system's cache | The disk, 64 KiB at a time |
| The scrub of the index | The system's cache | The disk. A slot that only the cache has is written again |
| Whether a shared chunk is still whole | The ring, or the system's cache | The disk |
| A start's scan of recent payloads | The system's cache | The disk |
| The state's scrub, and a start's check of its files | The system's cache | The disk |
| A start's reading of the log's last file and of the state's journals | The system's cache, which keeps what a failed flush has lost | The cache is dropped first |

A read that succeeded used to clear a record's mark of damage, so the ring would have undone what the scrub had found. Only a read of the disk clears it now. A repair first looks for the payload in its own caches, so tokens that have rotted on all five disks are stored again.

**Left as they were.** Reads for parties, peers and backups want the bytes, and a cache's are as good as any. The log has no scrub. Its rot shows at the next start, and that replica then counts as a lost disk.

**Tests.** segments `rot_that_a_cache_hides_is_found_and_repaired_before_the_cache_is_lost` and `rot_in_the_open_segment_is_found_and_no_later_read_or_payload_trusts_it`; judge `tokens_that_rot_on_every_disk_behind_its_cache_are_stored_again_before_a_power_cut`. The checks of the state and of the log have no test of their own, since that needs a disk which can be changed under its cache.

**The scripts** of F5 and F12 pass, and all 30 answers keep their tokens. The new tests were not run on the old code.

**Cost,** which was not timed. The scrub's 4 MiB a second now always come from the disk. A payload of 32 KiB or more that repeats a prefix costs its flush one direct read for each 128 KiB of that prefix. Before, the ring or the cache often had it.

## F12

**How it showed.** On XFS with sectors of 16 KiB, all five replicas stopped at the first claim with "Invalid argument".

**Cause.** Direct writes were aligned to 4 KiB, whatever the disk.

**Fix.** `DirectFile` asks `statx` for the alignment. If a call is refused all the same, the file goes through the cache from then on.

**Test.** durable `a_write_that_the_disk_refuses_for_its_alignment_goes_through_the_cache`.
