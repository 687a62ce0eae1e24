# L22: a `vouch` for restored disks took the epoch back

**Fixed.**

**Found by** a tester of the operator's tools.

**How it showed.** A backup was restored on three hosts while two were out of reach. The replicas advised `vouch`, and the judge went on in epoch 7, where the lost one had been in 1799223912.
When the two came back on their old disks, those won: a confirmed balance of 301 read 21, in four runs of four.

**Cause.** A restored disk takes [its epoch](bug-L17-epoch-from-one-clock.md) when all five replicas have met. `vouch` counted it as whole before that, and numbered the epoch from the backup's.

**Fix.** Such a disk does not count toward a `vouch`. The replica says to start a stand-in on an empty disk for each one that is gone.

**Test.** judge `nobody_can_vouch_for_restored_disks_that_have_yet_to_take_their_epoch` fails without the fix. In the tester's script the judge now waits, and confirms nothing.

**Cost.** A restore always needs five running replicas, as the guide has always said.

A second tester ran the script again, read the change, and found nothing.
