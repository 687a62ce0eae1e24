# L17: one host's clock could take the epoch back

[Histories](../decisions/histories.md) has since replaced most of what follows.

**How it showed.** A judge was restored twice, the second time on a host whose clock was an hour behind. Its epoch fell from 1799215068 to 1799211487. Then one replica was started on its disk from between the two restores.
That disk should stop. Instead it shut out the other four, and after a restart all five asked for a salvage. A salvage takes the log with the highest term, so it would have undone all that was acknowledged since the second restore.

**Found by** a tester of the judge's core, by reading. It was then shown with real processes.

**Cause.** Replicas, parties and mirrors all take the higher epoch for the later. No disk survives to say which came last, so `restore` and `salvage` read one clock, that of the host on which they ran.
A clock that was ahead at the first of them did the same harm as one that was behind at the second. `vouch` reads no clock.

**Fix.** Both need all five replicas anyway, so the epoch is now the middle one of the five hosts' clocks. `restore` only puts the disk past the backup's epoch. Its replica asks the others for the time when it first meets them all, which is before any has a floor. `salvage` asks them itself.
So two clocks may be wrong by any amount, each time.

**Tests.** `a_second_restore_begins_a_later_epoch_though_two_clocks_are_wrong`. No test sets a wrong clock for `salvage`, which shares the code that reads the clocks.

**Cost.** One more kind of call between replicas. `salvage` and a restored replica need peers that know it.

**The fix caused a new bug, which a tester found and which is mended.** A backup that was restored on three or four hosts never took the clocks' epoch, since those disks made each other whole before the fifth host was up.
A newly restored disk is now made whole only by three others that are whole and not newly restored. `a_backup_that_is_restored_on_three_hosts_takes_the_clocks_epoch` shows it.

The same tester found that a replica went by the clock as it was at its start, so one that had since been set right still counted as wrong. It now reads the clock when asked: `an_epoch_goes_by_clocks_that_have_been_set`.

## When the number does not rise

Three wrong clocks can still lower the epoch, and no choice of number can help. Five empty disks, a backup and five clocks that have been set back are all that the first restore had,
so the second cannot know that it is the second. A record in the operator's directory would be lost with the host, or be on another one.
`a_second_restore_begins_a_later_epoch_though_every_clock_is_behind` is expected to fail. So less now rests on the order. Each of these tests failed without its part.

| Part | What now holds | Test |
|---|---|---|
| Replicas | One that has a working leader takes nothing from a lone peer whose log ends in a higher epoch. That peer stops once three have turned it away. `judge::roster::strays` has the argument | `a_disk_from_before_a_restore_stops_though_its_epoch_is_higher` |
| `salvage` | It refuses logs that end in different epochs, and names them. The operator moves the unwanted ones aside | `a_salvage_does_not_choose_among_disks_of_different_epochs` |
| Equal epochs | Clocks that were behind the backup's epoch gave every restore of it the same number. If they are over a minute behind, their seconds now add up to 4,092 to it | `two_restores_of_a_backup_that_is_ahead_of_the_clocks` |
| Mirrors | One whose log stands still asks the replicas for their epoch. It stops with `restored` if three name a leader in a lower one, twice running | `a_mirror_stops_and_says_so_when_the_judge_works_in_a_lower_epoch` |
| Parties | They already followed three replicas into a lower epoch. One that reaches fewer now follows after a response window, as into a higher one | `a_client_learns_of_a_restore_into_a_lower_epoch` |

**Cost.** Two new fields between replicas, which an older release ignores. A salvage takes one more step if a surviving disk had missed an epoch.
A replica that missed a vouch and still names its old leader turns the new one away until that lapses. A mirror whose log stands still asks each replica two questions every few seconds.
If three or four old disks are started and elect a leader, a lone right replica that then comes back stops, where it used to shut them out. Its disk is kept, and a second right one still shuts them out.

## An upstream that stopped in the higher epoch

A new mirror followed such an upstream, and then stopped. To drop every higher head would hide a true restore from a mirror that reaches no replica, or only some that have been given up.

**Fix.** When an upstream sends a head of a later epoch than the mirror's, the mirror asks it for its last head, and then asks the replicas for their epoch.
If three name a lower one, they work in it after that head was made. The mirror then ignores the upstream's higher heads up to that one. A head beyond it shows a judge that lives, and counts as before.
An upstream's snapshot must now be of the very epoch that the replicas have named.

**Tests.** `a_new_mirror_takes_nothing_from_an_upstream_that_stopped_in_a_higher_epoch` and `an_upstream_in_a_higher_epoch_stops_a_mirror_only_if_it_goes_on` failed without it. It was not tried on real processes.

**Cost.** A mirror that reaches only its upstream hears of a new epoch 5 s later. One whose three replicas have been given up, and still serve in an epoch other than the first, is warned by its upstream only while that moves.

**A tester found that `signed` could freeze.** A mirror heard such an upstream's heads while it reached two replicas, and then followed the judge. The upstream's last head stayed the latest, so with a hung disk the mirror said that it had no lag and was ready.
A head of a higher epoch now ceases to be the latest whenever three replicas agree on theirs. `what_was_signed_in_a_higher_epoch_does_not_hide_lag` failed without that. `signed` is still wrong until the mirror next asks them.

## Two restores with one number

The clocks may read the same second both times, or be within a minute behind the backup's epoch. The two logs then used the same terms for other entries.
In a test, an old disk joined the working judge, and a linearizable read of it gave the other history's balance.

**Fix** (`judge::rejoin::restores`). A restore begins at one of the first 65,536 terms of its epoch, by a hash of the five disks that met for it. Every disk that joins keeps that term, as it already did.
A roll call counts a disk as silent if it has gone on from another term of the same epoch. So the old disk gets no floor, a working judge goes on, and one with no leader waits. The waiting replicas say why, and `salvage` refuses to choose.

**Why that loses nothing.** It only takes answers out of a roll call, as a cut would. Rosters are still exchanged, so whoever was shut out before still is.
A replica goes by its own restore, or by the leader's if it has none. So a peer that lies about its restore silences only itself, unless it also passes for the leader of an empty disk.

**Tests.** `a_disk_of_another_restore_with_the_same_epoch_does_not_join_a_working_judge` and `disks_of_two_restores_that_got_one_epoch_do_not_go_on_together` fail without it.
`one_peer_that_names_another_restore_does_not_part_a_replica_from_the_rest` pins the last point.
With real processes, a backup that was 55 s ahead of the clocks was restored twice into one epoch. An earlier build then gave reads that went back, and with the fix the old disk waited while the other four served.

A tester left a disk of the first restore among the five of the second. All five then kept its first term, and another old disk was let in. Such a restore now takes the next epoch:
`a_restore_that_meets_a_disk_of_its_own_epoch_takes_the_next` fails without that.

**Cost.** A restored judge's first term is no longer the first of its epoch. No format changes. An old disk waits, where one of a lower epoch stops.

## An old disk of a higher epoch: two fixes that lost data

Both were built and undone.

| What was built | What it cured | The run in which it failed |
|---|---|---|
| A judge that has a leader turns two such disks away, and not only one | `two_such_disks_shut_nobody_out` | `two_disks_from_after_a_restore_stop_three_from_before_it_that_have_a_leader`. The three old disks went on beside the two right ones, and a read gave 5,000 after 7,000 had been confirmed |
| Replicas that have no leader turn one such disk away too | `nor_does_one_that_starts_while_there_is_no_leader` | `four_disks_from_before_a_restore_do_not_go_on_beside_one_from_after_it`. The only right disk stopped as undone. Once it had been moved aside as it advised, the four old ones went on, and a read gave 5,000 |

No clock is wrong at any restore in the failing runs. Both tests stay, so that neither fix is made again.

**No rule on the replicas can do better.** Restore one backup twice, on five empty disks each time. Let the clocks read 11:00 at one restore, and 12:00 at the other.
Nothing passes from the first restore to the second, so the ten disks are the same whichever came first. Now start three or four disks of 11:00 beside the rest of 12:00.
If 11:00 came second, those are right, and should go on. If it came first, they lack what was confirmed since, and must not. The replicas see the same in both cases, so a rule that goes on in one loses data in the other.
The clocks at that start do not tell either, since they may have been set back after both restores. A name for each restore tells the two apart, but does not order them. Only the operator knows, so the judge waits.

## The operator's own clock

The command that signs a restore ignored it. The epoch is now at least its reading too. `the_operators_own_clock_orders_two_restores_when_its_record_and_the_hosts_clocks_cannot` fails without that.
`operator wait` also records the epoch in which it finds the judge, so a second copy of the directory that is in use stays current.

To refuse when the clocks disagree was rejected: it would keep the judge down though the record alone is nearly always enough. The cost of the choice is that an operator's clock which is far ahead, at the earlier restore, now counts as three hosts' did.

## What is left

All of it needs an old copy of the operator's directory, wrong clocks, and a disk or a mirror from before the restore.

- **Two old disks, or one that starts while the judge has no leader, still shut the others out.** Two also make a right replica stop at its next start, as if it were the old one. No disk is erased, and `salvage` does not choose.
  That has [no fix](#an-old-disk-of-a-higher-epoch-two-fixes-that-lost-data). `two_such_disks_shut_nobody_out` and `nor_does_one_that_starts_while_there_is_no_leader` are expected to fail.
  By reading, an old disk of the same epoch can shut the others out too, if its roster has later starts.
- **A mirror still believes an upstream that stopped in the higher epoch** if it starts while only one or two replicas answer, or if that upstream lies about its last head. It then stops. While none answers, [it waits](bug-X13-stale-upstream.md#a-mirror-that-hears-no-replica).
- **A salvage can still get the number of another salvage or a restore,** and nothing tells their disks apart. An old disk is then like an old image ([L3](bug-L3-advice-that-loses-data.md)). The second must go on from disks that the first gave up, with the clocks at the same second.
  `nor_does_a_disk_of_another_salvage_with_the_same_epoch` is expected to fail. The fix for restores was not extended to it: replicas that run on through a salvage call no roll, and so would not learn its first term.
  By reading, two restores are not told apart either by a chance of one in 65,536, or by a process of the first that still runs.

Those tests have since been renamed. The one that is still expected to fail is judge `two_disks_from_before_a_restore_shut_nobody_out_though_the_record_is_lost_too`.
