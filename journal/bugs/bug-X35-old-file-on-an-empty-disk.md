# X35: one start with an old cluster file shut an empty disk out for good

**Fixed.** It cost one replica until the operator acted, and no data.

**Found by** a tester of the fixes for L26, on real processes. It is older than those.

**How it showed.** A replica had once been replaced in place. It lost its disk, and was started with the first cluster file, and so was rightly shut out. Restarted with the new file, it stayed shut out, though no other process ran.
It served in half a second once its directory was emptied again, or after another `replace`.

**Cause.** The empty disk kept the serial of its first run. With the new file it then looked like an old host that has been given that file, which must never take a successor's place ([L1](bug-L1-same-name.md)).

**Fix.** A disk takes its serial when it first has a floor. Until then it ranks as an empty one does.

**Why L1 still holds.** A disk that has had no floor has given no vote and acknowledged no entry. Whatever it may now do, its host could already do on an emptied directory.
A process that takes another's place must still rejoin, and that shuts the other out. The model's rule is unchanged, and the order of incarnations is outside it.

**Tests.** judge `a_replica_that_began_on_an_empty_disk_with_an_old_file_joins_once_it_has_the_new` fails without the fix.
`a_host_that_never_rejoined_and_takes_its_successors_place_loses_nothing` pins the cost. `the_old_host_cannot_restart_into_its_successors_place_with_either_file` is unchanged.
The tester's script now passes.

**Cost.** An old host whose disk never had a floor can take its successor's place, if it is given the new file and peers still find it under the replica's name. If that disk was the source of a restore, this lost data until [L29](bug-L29-outdated-source.md) was fixed.
A directory that an earlier release has already shut out in this way must still be emptied.
