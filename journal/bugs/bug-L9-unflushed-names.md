# L9: names that were never flushed, and a backup older than its hash

Neither was seen to lose anything.

**Found by** the first survey's review of durability, by reading and with `strace`.

**Names.** The data directory, `log/`, `state/` and each table's folder were not flushed in their parents. `os::directory::create_directory` now flushes the first three, and choosing a generation flushes `keyspaces/`.
They all go through one function, which in tests notes the names that each flush covers. `every_name_on_the_way_to_the_log` requires that of every name down to the log's files and the tables' folders.

**The backup.** `operator backup` had the replicas hash their states, and then exported whichever checkpoint one of them had. After a restart on an old disk that could be an earlier one.
Now one call commits the entry and exports the rows at it, and [three replicas must have their hash](bug-L4-journal-rot.md). The test is `a_backup_is_made_only_of_rows_whose_hash_three_replicas_have`.

**Cost.** A few more flushes at a start.

## An independent review

Under `strace`, a first start in a path with two missing folders flushed the parent of each, of `state/`, of `log/` and of the tables' folders.
Of 47 backups among [kills](bug-L4-journal-rot.md#an-independent-review), 36 were made. The others ended in an error, two of them for want of three hashes.
