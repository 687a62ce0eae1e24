# X39: a watcher that could not make its data directory did not start

**Found by** a tester, on real processes.

**How it showed.** A watcher was restarted on an emptied disk that was read-only, or had no inodes. It exited with "cannot make", in four starts of four, and so played no game. No loss was shown.

**Cause.** The bookmark is only a cache, but `Bookmark::open` returned the disk's errors. It also did so if it could not remove a bookmark that a restore had made void.

**Fix.** It warns of both, and goes on with no bookmark. A void bookmark is not read, and no later one counts until its mark has been removed.

**Tests.** tollgate `a_data_directory_that_cannot_be_made_is_as_good_as_an_empty_one` and `a_void_mark_that_cannot_be_removed_stops_no_start_and_lets_no_bookmark_count`. Both fail without the fix.

**Cost.** A mistake in `--data` now shows only as warnings, and each restart then checks every open answer again. Saves begin if the operator makes the directory, or else at a later start.
