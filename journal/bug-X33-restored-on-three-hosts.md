# X33: a restore on three or more hosts stopped a sound replica

**Open.**

**Found by** a tester of restores.

**How it showed.** One backup was restored on three hosts, though the guide says one. One of them met its last peer some seconds late, and another was then cut off from a peer.
That one stopped as "from before a restore", in 2 runs of 2. Random restores on four hosts met it twice. No data was lost, and the other four served.

**Cause.** Each restored disk takes an epoch from the clocks when it first meets all four peers. The first is then marked whole at once, since the other restored disks count toward a whole majority.
Only a source is exempt from the check for a later restore. So the first disk stops if two peers go on in the last one's epoch before it has a floor.

**What to do.** Restore on one host. Start a replica that has stopped in this way on an empty directory.

**No fix was built.** Two were considered.

- A restored disk could adopt the epoch that a peer has just taken. Two that take theirs at the same time could still differ by a second.
- A source could stay one until it has a floor. It would then excuse lost disks for longer, and be exempt from a later restore that did undo its entries. Such a change to these marks [has lost data before](bug-L28-restored-and-whole.md), and the model has no epochs with which to check it.

**Test.** judge `one_backup_that_is_restored_on_three_hosts_stops_no_replica` is expected to fail.
