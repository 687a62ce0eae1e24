# L20: an empty disk was marked whole before its snapshot was installed

**How it showed.** In paused time. A replica on an empty disk was killed while it installed a snapshot. It came back with no state and no log, and told its peers that its disk was whole.

**Found by** a tester of the judge's core, by reading.

**Cause.** The gate opened on the end of the log as Raft has it in memory. Raft counts a snapshot from the moment that it takes it.

Such a disk would count among the three without which the judge waits for the operator, and it could be vouched for. No loss was shown. Two more disks must go, and the snapshot must reach the floor though only those two hold it.
In the one try, the leader's log had two uncommitted entries, which put the floor above any snapshot. Nothing guarantees such entries.

**Fix.** The gate opens only once the log's store or the last checkpoint has reached the floor too.

**Test.** `an_empty_disk_is_not_whole_until_its_snapshot_is_installed`.

**Cost.** Such a replica campaigns only after the install. It served no party before that anyway.

**A neighbour that is sound.** Before an install, Raft cuts a log that conflicts with the snapshot back to what it knows to be committed. A kill may then leave less than the replica acknowledged.
But this replica never held the snapshot's last entry, so three others committed it, and they hold all that came before.
