# B148: a vouch for disks that a salvage had given up confirmed what was then lost

**Found by** an independent test of the fix of [L23](bug-L23-second-vouch.md), whose refusal advised `--accept-loss`.

**How it showed.** Three replicas ran on their disks from before a salvage, and were vouched for. The two survivors came back and stopped them, since the salvage names the history that it replaces. No epoch outranks that.

**Fix.** `vouch` refuses a disk that is in another history than the operator's last, and behind its last epoch. `wait` and `vouch` now record the history that they find, so a second copy of the directory refuses no sound disk.

**Rejected.** Letting the higher epoch win, which is the guess by clocks that histories replaced.

**Test.** judge `nobody_can_vouch_for_disks_that_a_salvage_gave_up`.
