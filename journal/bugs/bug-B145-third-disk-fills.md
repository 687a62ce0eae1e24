# B145: claims went on once two of three short disks were full

**Found by** an independent test of the fix of N19, on real file systems.

**How it showed.** Claims waited for three short disks. Two filled, and their replicas stopped. Claims then went on, and filled the third.

**Cause.** A leader with room counted the peers that said that they were short. One that has stopped says nothing.

**Fix.** While any peer is short, it counts those that answer that they have room, as a short replica always did.

**Cost.** Up to twenty small calls a second while a disk is short. Claims also wait if one disk is short and two replicas are down for any reason.

**Test.** judge `claims_still_wait_for_a_third_small_disk_once_two_full_ones_have_stopped_their_replicas`.
