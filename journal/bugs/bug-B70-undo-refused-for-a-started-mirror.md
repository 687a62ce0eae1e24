# B70: `upgrade --undo` refuses a mirror that has merely been started

**Found by** an independent test of the operator's tools.

**How it shows.** After an upgrade the mirror is started, and the judge is not. The replicas can go back, as the guide promises until the new judge has served. The mirror cannot, and is told to start on an empty directory. Its old files are still there.

**Cause.** `check_undo` takes the folder `state` as a sign that the mirror has followed the new judge. A mirror makes that folder at its first start.

**Fix.** It now asks whether the mirror's base or its log has a head that the new judge has signed.

**The same mistake, the other way round.** The same test read that a replica could be undone whenever its log had no entries. That is also so just after a snapshot from the new judge, and the undo then gave up all that the judge had served.
A converted replica now keeps its starting position in the file `upgraded-at`, and is undone only while its log ends no later.
A first version kept the end of the new log, which is empty until the first start. So a replica that had been started with no quorum could not go back, as an independent test found.

**Tests.** `an_upgrade_can_be_undone_though_its_mirror_has_been_started`, and `an_upgrade_is_not_undone_on_a_replica_that_has_only_a_snapshot_of_what_came_after`.
