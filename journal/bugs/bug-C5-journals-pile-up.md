# C5, second half: the state's journals piled up after the last dispute

**How it showed.** Disputes stopped while claims went on, and 8 to 11 journals of 64 MB collected where there should be 2.

**Found by** the first survey's review of durability, and its reading of the project's own records.

**Cause.** `fjall` deletes a journal only when every table has a file as new as its last write there. A compaction that meets a table's last rows and their deletions leaves it with no such file.

**Fix.** When a checkpoint finds more than two journals, every table is flushed, and each that can lose all its rows gets a file with a filler row. Scans, exports and digests leave that row out.

**Test.** `journals_do_not_pile_up_once_a_compaction_has_left_a_table_with_no_file` holds one table's flush, so that the compaction always wins the race.

**Cost.** Up to eighteen files are written at such a checkpoint.

**What failed.** At first only those tables were flushed. The later journals then waited for the others until the next one was sealed, and the test failed 3 runs of 42 on one core. It now passed 109 of 109 there.

## An independent review

[The store's 446 kills](bug-L4-journal-rot.md#an-independent-review) had disputes that came, were all deleted and stayed away while journals turned. No digest was upset. The journals were not counted there.

A tester then attacked the longer limit for a slow disk. With two replicas down, a follower at 120 ms a flush served after 52 s. With none down, one at 250 ms served after 129 s.
