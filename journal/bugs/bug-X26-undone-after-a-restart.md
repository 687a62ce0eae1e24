# X26: a restarted replica wrote over its undone entries, and did not stop

**Found by** a tester of the operator's tools, as a lead. A test then showed it.

**How it showed.** A false `vouch` gave up entries. A replica that held them was started again, and followed the new leader. Its answers were right, but its disk had been the only record of what was undone, and nobody was told.

**Cause.** It stops when a leader lacks an entry that it knows to be committed. After a restart it knew that only of its last checkpoint.

**Fix.** A leader has at most a round trip's worth of ticks in flight. So an entry is committed if the same term has more than twice that after it: 480 ms by default. When a leader of a later epoch first calls, the replica reads the end of its log for the last such entry.

**Tests.** judge `a_replica_whose_entries_are_undone_stops_though_it_has_restarted` fails without the fix. `a_restarted_replica_does_not_stop_for_entries_that_were_never_committed` is the other side.

**Cost.** One read of the log's end, at a change of epoch.

## The last half second

If all that was undone lay within those last 480 ms of log time, the replica still wrote over it.
To save the commit index cannot close that, since a follower learns of a commit after the party may have. To stop for every entry that a new epoch drops would stop sound replicas, since a leader that is cut off leaves such entries.

**Fix.** Nobody need know whether they were committed. Before a leader of a later epoch cuts entries off, or a snapshot takes their place, the replica saves those that have transactions in `payloads/undone-*.jsonl`, and logs that. It saves no tokens, which would then outlast their retention.

**Test.** `a_replica_that_lost_power_just_after_an_undone_entry_saves_that_entry_and_no_other`, for both ways. It replaces an expected failure that asked for a stop.

**Cost.** One file and one flush for each such cut. The file may hold entries that nobody was told of.
