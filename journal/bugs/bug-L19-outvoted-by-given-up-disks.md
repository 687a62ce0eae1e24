# L19: three disks that a salvage gave up could condemn the replicas that were right

**How it showed.** In paused time. Three replicas went on alone for a minute, and were lost. The other two were salvaged, and acknowledged more. Then the three old disks came back.
A right replica stopped as deviant, for good. The guide says to treat such a disk as damaged, and in the test only the two were left running with what was acknowledged since.

**Found by** a tester of the judge's core, by reading.

**Cause.** Heads were compared by number, and hashes of rows by index. A new epoch uses both again for other entries.

**Fix.** A replica that seems outvoted asks again, and counts only peers that have applied an entry of its own epoch or a later one. So an old disk is still stopped by three that went on.
Checkpoints and snapshots were already compared by term as well.

**Test.** `three_disks_that_a_salvage_gave_up_do_not_outvote_the_replicas_that_went_on`.

**Cost.** Two more calls to each peer, made only before a replica would stop.
