# X28: a mirror waited two minutes for signatures that nobody could give

Fixed.

**How it showed.** A mirror that needed a snapshot stood still for about 120 s, with all five replicas well. It logged nothing. The checks allow 45 s. No verdict was wrong, but the gap in its history was longer.

**Found by** a tester, in the outside check's `nemesis`, seed 328399.

**The cause.** A mirror takes one replica's rows, and then waits for three signatures on them. Replicas keep their hashes only in memory.
One that restarts before the mirror has heard it never signs that snapshot. The mirror asked for no other, and ignored later ones.

**The fix.** A shorter wait would starve a mirror whose replicas are slow to hash, so the mirror looks for evidence. Each replica sends its signatures in the order of the log.
One that signs a later snapshot, and not this one, has forgotten it.

- When signatures are 5 s overdue, or as long as the rows took, the mirror has one more snapshot made. It keeps the rows that it has. It asks again only after a connection to a replica is made or lost.
- It lets go of the rows once three replicas have signed later snapshots, and fewer than three have signed this one or still may. Those that still may are connected, and have signed none later.
  So two replicas that withhold their signatures cannot make it give up on slow ones.

**Tests.** mirror `a_snapshot_that_three_replicas_have_forgotten_is_left_for_a_later_one` fails without the fix. `a_snapshot_that_three_replicas_are_slow_to_hash_is_kept` and `a_snapshot_is_passed_over_only_if_a_later_one_has_the_better_chance` guard the other side.

The tester's case is now `mirror-waits` in [the outside check](../../testing/blackbox/README.md). With seeds 527570, 21895 and 243280 the mirror caught up 119, 113 and 112 s after the last fault. It now takes 10, 11 and 10 s.
These later runs kept their files in memory. Four before them, one without the fix, were on a disk that many builds shared, at a load of 800. They were ended unfinished: a restarted replica was not ready in 90 s, and the two whose logs were read kept beginning their snapshots again.
One of those was seen waiting for a flush, and the scenario keeps only 1 MiB of log. That was not traced further.

**Cost.** Late signatures have every replica hash its state once more, within the leader's ration.

**What remains.** The mirror still waits 120 s if it stays connected to replicas that sign neither snapshot, and needs one of them. It also gives up on replicas that hash for 120 s longer than its source, as before.
