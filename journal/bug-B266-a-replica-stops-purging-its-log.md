# B266: a replica stops purging its log (open)

**Found by** an independent test of the judge's elections, on real processes.

**How it showed.** With `--log-retention-mib 1`, two followers were killed under load. In 2 runs of 4, one survivor, leader or follower, kept `purged` where it was for as long as it was watched: up to 120 s, and 20 times the retention. The other two purged. It logged nothing. Its disk would fill in the end.
A rerun showed it in 1 run of 2, and not in one run with all five up. There the anchor kept moving while `purged` stayed at 0. That rules out the first guess, that the comparison of checkpoints waits for the dead peers.

**Cause.** Only read, and not confirmed. `compact` in `consensus/raft/compaction.rs` asks Raft for a snapshot, and then waits with no limit until Raft knows of one that covers the last checkpoint. Raft drops such a request while it is building another. One may be under way, since a turn that only the anchor began asks for a snapshot and need not wait for it. If that one has read the previous checkpoint, the wait never ends. Nothing else asks for snapshots.
A common checkpoint invites this, since its writer announces the candidate just before the checkpoint. None of it needs a replica to be down.

**Fix, not confirmed.** `compact` now asks again each second, until Raft knows of the checkpoint. Five runs with that purged, but so did five without it beside them, on busy cores. So the bug stays listed. By the same reading, a restart of that replica ends it.

**Test.** None. On the paused clock, with all five up, delays of 0 to 15 turns of the scheduler before each job for the disk did not show it. The race seems to need two threads, and a test on real time would fail only now and then.
