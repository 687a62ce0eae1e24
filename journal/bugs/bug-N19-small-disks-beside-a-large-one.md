# N19: three small disks could fill beside a large one

**Found by** reading [the entry on segments](../decisions/segments.md), which admitted it.

**How it showed.** In a test with three followers under 512 MiB of free disk, the leader went on taking claims. A replica whose disk is full stops, and with three the judge does.

**Cause.** Only a replica that was itself short asked its peers, and only it turned claims away.

**Fix.** That question already says that its asker is short. A replica with room now turns claims away too, while three peers have asked it in the last 3 s.

**Rejected.** Having every replica ask every second, which adds twenty calls a second to an idle judge for the same knowledge.

**Cost.** Claims can wait up to 4 s longer after room has been made.

**Test.** judge `a_leader_with_a_large_disk_takes_no_claim_that_three_small_ones_lack_the_room_for`. It was not tried on real disks.

That fix had a gap: [B145](bug-B145-third-disk-fills.md).
