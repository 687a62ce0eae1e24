# L28: a restored disk that joined a living judge was whole before it had caught up

**Fixed.**

**Found by** a tester of the operator's tools, as a lead. A test then showed it.

**How it showed.** Three replicas acknowledged a write. One lost its disk, and was started on a restored backup. Before it had caught up, the other two lost theirs. The judge went on without the write, and asked for no salvage.

**Cause.** A newly restored disk that met three whole ones was marked whole at once. It then counted as one of the three that must hold every entry.

**Fix.** It is marked blank, like any copy, and is whole once it has caught up.

**Test.** judge `a_restored_disk_that_joins_a_living_judge_is_not_whole_before_it_has_caught_up` fails without the fix.

**Cost.** None.

## The fix was incomplete, and caused a new bug

A tester of the judge's core showed four faults with real processes. Each begins with a backup that is restored on one host of a living judge.

| How it showed | Cause | Test |
|---|---|---|
| The disk reached only two peers, and joined by a barrier. Three other disks were lost later. The judge went on without about 75 confirmed writes for each key, in the same epoch and with no salvage | It stayed newly restored, and excused the three empty disks when it first met all four | `a_restored_disk_that_joins_by_a_barrier_excuses_no_later_loss` |
| After the same join the cut healed. Two lost disks then stopped the judge | The fix above marked it blank when its gate was open already, so nothing made it whole again | `a_restored_disk_that_joins_by_a_barrier_is_whole_once_it_has_caught_up` |
| Three disks were vouched for beside it. A sound replica came back, and stopped as "from before a restore" | The others took up the term of a restore that nobody had gone on from | `a_restore_that_nobody_goes_on_from_stops_no_replica` |
| All four answered its first roll call, and the judge jumped to the clocks' epoch | It took its epoch before it looked whether the judge needed a restore | `a_restored_disk_does_not_take_a_living_judge_to_the_clocks_epoch` |

**Fix.** A newly restored disk now ends in one of two ways, and never in both.

- It finds a judge that needs no restore, by a barrier or by three whole disks of which one has got as far as the backup. It is then a copy like any other. It takes no epoch, excuses no disk, and takes its last restore from its peers.
- Otherwise it takes its epoch when all five have met.

Until then no peer takes up its restore's term, and a copy of its directory does not keep that term.

**Tests.** The four in the table fail without this, and so does `a_copy_of_a_newly_restored_disk_has_been_through_no_restore`.
Two more pin what must stay: a backup that is ahead of every whole disk takes the clocks' epoch, and a disk whose backup holds undone entries stops.
The model can now restore one disk. It loses an entry if that disk stays a source after a barrier, and none as shipped. It has no epochs, so it does not cover the last two rows.

**Cost.** None. As before, the restored disk's term is in the epoch after the backup's. A judge that is still in the backup's epoch moves into that one by an election, with nothing undone.

## The attack on that fix

A tester of restores did not break it. With real processes, 22 random rounds restored mixed backups on one to five hosts, with staggered, killed, paused and cut starts. About half then lost two or three disks.
Nothing beyond the backup was lost, no loss was unannounced, and no judge stalled. Undone backups on a living judge stopped, sound ones joined, and the epoch stayed.
The tester did find [X33](bug-X33-restored-on-three-hosts.md), which is older, and a gap in [X30](bug-X30-undone-or-outvoted.md).

The model is as strict as it was: its 18 ordinary searches, and the four longer ones that finished, reach as many states as before.
Its two new searches have three replicas, and drop every state in which the restored disk takes its epoch.

**Not tried.** By reading, a backup may be ahead of a living judge in the same term, after [L3](bug-L3-advice-that-loses-data.md) or an accidental founding. If it joins by a barrier, it is whole at once with another history's log.
