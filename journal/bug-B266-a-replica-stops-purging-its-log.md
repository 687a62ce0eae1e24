# B266: a replica stops purging its log (open)

**Found by** an independent test of the judge's elections, on real processes.

**How it showed.** With `--log-retention-mib 1`, two followers were killed under load. In 2 runs of 4, one survivor, leader or follower, kept `purged` where it was for as long as it was watched: up to 120 s, and 20 times the retention. The other two purged. It logged nothing. Its disk would fill in the end.

**Cause.** Only read. `compact` in `consensus/raft/compaction.rs` asks Raft for a snapshot, and then waits with no limit until Raft knows of one that covers the last checkpoint. Raft drops such a request while it is building another. One may be under way, since a turn that only the anchor began asks for a snapshot and need not wait for it. If that one has read the previous checkpoint, the wait never ends. Nothing else asks for snapshots.

**Fix.** None was tried. Asking again until Raft knows of the checkpoint should do.
