# X33: a restore on three or more hosts stopped a sound replica

**Fixed.**

**Found by** a tester of restores.

**How it showed.** One backup was restored on three hosts, though the guide says one. One of them met its last peer some seconds late, and another was then cut off from a peer.
That one stopped as "from before a restore", in 2 runs of 2. Random restores on four hosts met it twice. No data was lost, and the other four served.

**Cause.** Each restored disk takes an epoch from the clocks when it first meets all four peers. The first is then marked whole at once, since the other restored disks count toward a whole majority.
Only a source is exempt from the check for a later restore. So the first disk stops if two peers go on in the last one's epoch before it has a floor.

**Fix.** A disk that has never had a floor holds a backup or nothing. If it finds that two peers have gone on from a later restore, it is marked blank, and catches up like a copy.
It stops only if the judge contradicts its entries. A disk that has had a floor stops as before.

**Why that loses nothing.** The replica used to stop, and the operator then emptied its disk. A blank disk counts for no more than an empty one, in this roll call or any later.
It is in the same state as a backup that is restored on one host of a living judge ([L28](bug-L28-restored-and-whole.md)). No disk becomes whole, or stays a source, that did not before. The model has no epochs, so it does not cover this.

**Tests.** judge `one_backup_that_is_restored_on_three_hosts_stops_no_replica` fails without the fix.
`a_restored_disk_that_the_others_went_on_without_is_not_whole_before_it_has_caught_up` fails if the disk is merely spared the stop, and stays whole. The restore may truly be a later one, and another disk may have stood in for it since.
`a_restored_disk_that_the_others_went_on_without_stops_if_its_entries_are_undone` pins what must stay.
The tester's script now passes, and so do nine of its random restores, of which one stopped two replicas on an earlier build.

**Cost.** Such a disk counts as lost until it has caught up. By reading, a power cut in that moment can leave fewer than three whole disks, and the judge then asks for a salvage. So the guide still says to restore on one host.

**Considered, and not built.** A restored disk could adopt the epoch that a peer has just taken, but two that take theirs at the same time could still differ. A source could stay one until it has a floor, but it would then excuse lost disks for longer.
