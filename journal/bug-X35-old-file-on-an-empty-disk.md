# X35: one start with an old cluster file shuts an empty disk out for good

Open. It costs one replica until the operator acts, and no data. No fix was built.

**Found by** a tester of the fixes for L26, on real processes. It is older than those.

**How it showed.** A replica had once been replaced in place. It lost its disk, and was started with the first cluster file, and so was rightly shut out. Restarted with the new file, it stayed shut out, though no other process ran.
It served in half a second once its directory was emptied again, or after another `replace`.

**Cause,** by reading. The empty disk keeps the serial of its first run. With the new file it then looks like an old host that has been given that file, which must never take a successor's place ([L1](bug-L1-same-name.md)).
A disk that has never had a floor could take the serial of its present run. That has to be held against L1 first.

**Test.** judge `a_replica_that_began_on_an_empty_disk_with_an_old_file_joins_once_it_has_the_new` is expected to fail.
