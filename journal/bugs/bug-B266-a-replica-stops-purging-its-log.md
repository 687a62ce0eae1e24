# B266: a replica stops purging its log

**Found by** an independent test of the judge's elections, on real processes.

**How it showed.** With `--log-retention-mib 1`, two followers were killed under load. In 2 runs of 4, one survivor, leader or follower, kept `purged` where it was for as long as it was watched: up to 120 s, and 20 times the retention. The other two purged. It logged nothing. Its disk would fill in the end.
A rerun showed it in 1 run of 2, and not in one run with all five up. There the anchor kept moving while `purged` stayed at 0. That rules out the first guess, that the comparison of checkpoints waits for the dead peers.

**Cause.** `compact` in `consensus/raft/compaction.rs` asks Raft for a snapshot, and then waits with no limit until Raft knows of one that covers the last checkpoint. Raft drops such a request while it is building another. One may be under way, since a turn that only the anchor began asks for a snapshot and need not wait for it. If that one has read the previous checkpoint, the wait never ends. Nothing else asks for snapshots.
A common checkpoint invites this, since its writer announces the candidate just before the checkpoint. None of it needs a replica to be down.

**Fixed.** `compact` asks again each second, until Raft knows of the checkpoint.

**Test.** judge `raft_learns_of_a_checkpoint_that_is_made_while_it_is_noting_the_one_before` holds a build up just after it has read the checkpoint. Without the fix, Raft drops the request and never learns of the next. Delays on the paused clock had not shown the race, and nor had ten runs on busy cores.
