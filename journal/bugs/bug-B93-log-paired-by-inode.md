# B93, B97 and B110: purchases that were only in the write-ahead log

The pairing by stamps has been [removed](../decisions/one-store.md#damaged-and-swapped-books). The note of progress stays.

**Found by** independent tests of the gateway's books.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| B93 | After a kill, the database was replaced by an identical copy. A limit of 100 paid 198 | The database and its log were paired by inode | Each commit stamps the database's header, and a log belongs to a file whose stamp it has or follows | `a_copy_of_a_killed_gateways_file_keeps_its_write_ahead_log` |
| A lead | A backup that is copied over the file keeps the inode, and would get the old log | The same | The same. A running gateway checks whenever the file's time changes, and no longer checkpoints a file that it has found to be replaced | `a_backup_that_is_put_in_place_does_not_get_the_write_ahead_log_of_the_file_before` |
| B97 | After 3 of 12 clean stops, some purchases were only in the log | The file was closed when the last reference to the gateway went. By reading, the thread that serves metrics has one, and the process does not wait for it | The role closes the file itself, and checkpoints even if a peer has it open | `a_gateway_that_is_stopped_leaves_its_log_in_one_file` |
| B110 | One flipped bit in a killed gateway's log lost 17 of 20 answers, unannounced | SQLite takes a bad frame for the end | A note beside the file says how far it had got. A gateway that finds the same file further back orders nothing | `a_write_ahead_log_that_has_lost_purchases_is_not_passed_over` |

**Rejected,** by reasoning. A rollback journal needs no pairing, but takes more flushes, and a backup or a paused reader would stop all sales. A flushed note would double the flushes.

**Cost.** One more page in each commit, one unflushed write, and a few calls of `stat`. The gateway reads the headers of SQLite's frames itself. None of it was timed.

**What failed.** A second test took a backup while a gateway refused its log. That checkpointed the rest, and the changed file passed for a backup. A refusal now holds for any file until the note is removed.

**Limits.** A tool that opens the damaged files before any gateway does still hides the loss. B110's purchases are noticed as lost, and not recovered. After a power cut the note may be behind, and then misses damage to the last commits.
