# L30: a stand-in acknowledged entries before its peers knew that it stood in

The first case was fixed here, and [the other two](#what-is-left) in [histories](../decisions/histories.md#l30-why-disks-do-not-get-their-numbers-from-the-log).

**Found by** a tester of [L29](bug-L29-outdated-source.md)'s fix, on real processes. It is older than that.

**How it showed.** One replica was down, and another's directory was moved aside. A third acknowledged the stand-in's barrier, and was killed a moment later. The stand-in and the last two confirmed writes, and all three lost their disks.
The other two came back with the old directory, and the judge went on without those writes, in the same epoch and with no salvage.

**Cause.** A disk is noted as its replica's when it gets its floor, which is after the barrier. It then acknowledged entries at once, so the only peers that had heard might be those that were lost with it.

**Fix.** A blank disk takes its first floor only once three peers have that note on their disks, so that one of any two knows. Three answer one more call, or else the leader commits a second barrier.

**What failed.** The first draft had only the call. A disk that reached two peers could then no longer join, and two tests showed that.

**Test.** judge `nor_is_it_if_a_peer_died_just_as_the_other_came_to_stand_in` kills that peer at 20 moments, and fails without it.
In three runs of the tester's case on real processes, the three now confirm nothing.

**Cost.** An empty or copied disk needs one more round trip and two more flushes to rejoin, and needs its three peers for that much longer. No format or protocol changed.

## What is left

A tester got round the fix in two ways, each in three runs of three. Both are older than the fix. Each needs that same moment, and then three lost disks and an old directory.

- **A second stand-in counts as one of the three peers,** though it has no floor. Its replica's old directory then comes back, and knows nothing. To count only peers that have a floor or a whole disk might cure that, and was not tried.
  `nor_is_it_if_a_second_stand_in_took_that_peers_part` is expected to fail.
- **A stand-in that has restarted with no floor is no longer passed on as one,** by reading, since a stamp leaves out an earlier run on the same disk. A peer that is wiped meanwhile never learns of it.
  To send that in the stamp might cure it, and was not tried. This case has no test.
