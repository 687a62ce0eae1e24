# X13: an upstream from before a restore stopped every new mirror

**How it showed.** After a restore, a mirror was started on an empty directory, with an upstream that had stopped at the restore. It raised `restored` and stopped for good, though it was born afterwards.

**Found by** a tester of the operator's tools.

**Cause.** It took the upstream's first entries, which three replicas had once signed. The replicas had purged what followed. A mirror cannot show that a log of an old epoch leads to a snapshot of a new one, so it stopped.
An upstream's old snapshot did the same, and a lying upstream could do either at any time after any new epoch.

**Fix.** A mirror that has an upstream and no entry first asks each replica for its latest head. Three that agree give the present epoch. Its first stretch must end in that epoch or a later one, so the hash shows that all before it is the present log.
The upstream's snapshot must be of such an epoch too.

**Tests.** In mirror, `a_mirror_that_is_new_since_a_restore_takes_nothing_from_an_upstream_that_is_not`.
`a_new_mirror_takes_the_whole_log_from_an_upstream_that_has_gone_on_into_the_new_epoch` passes without the fix too, and shows that a sound upstream is still of use.

**Cost.** A new mirror that reaches only its upstream starts 5 s later. It cannot know of a restore then, so it follows that upstream, and stops if it later hears the new epoch.
The log before the present epoch now comes in one stretch, from one source. If that is over 2 GiB, or no source has all of it, the mirror starts from a snapshot and has less history.

**A tester broke the first fix,** in 3 runs of 8. A restored judge makes no head until its log time passes a whole second, so a mirror that started just then was told the old epoch.
It now also takes the epoch from each replica's first pulse. `a_new_mirror_takes_nothing_from_a_stale_upstream_before_the_new_epoch_has_a_head` shows it.

**A sound upstream with over an hour of the old epoch's log was of no use.** Its old heads filled the room that a mirror has for one source, so its connection was given up every 5 s, and its heads of the new epoch were never reached.
A new mirror now keeps no head from before the present epoch. `a_new_mirror_passes_over_a_stale_upstream_however_long_the_old_epoch_was` failed without that.

For an upstream that stopped in a *higher* epoch, see [L17](bug-L17-epoch-from-one-clock.md#an-upstream-that-stopped-in-the-higher-epoch).

## A mirror that is not new

**How it showed.** A mirror was down from entry 137. A salvage went on from entry 253, and the mirror's upstream, which had got further, stopped.
The mirror came back, took the undone entries from that upstream, showed a balance of 300 where the judge had 21, and stopped for good. A tester found it.

**Cause.** Only a mirror with no entry asked for the present epoch.

**Fix.** Every mirror asks whenever it turns to its upstream, and its next stretch must end in that epoch. That also covers one that was cut off and not restarted.
It keeps the old epoch's heads up to its own last, since they may prove a fork.

**Tests.** `a_mirror_that_was_away_takes_no_undone_entry_from_its_upstream` and `a_mirror_that_was_cut_off_takes_no_undone_entry` failed without it.
`a_mirror_that_was_away_still_proves_a_fork_in_the_epoch_that_it_was_in` guards the heads that are kept.

**Cost.** A mirror that cannot reach three replicas waits 5 s each time that it turns to its upstream, and then follows it as it is.
A mirror with an upstream that is behind a new epoch needs one source with all the entries from its own last to that epoch's first head. If none has them for 8 s, it stops with `restored`.
It does not check the signatures on the old epoch's heads in that stretch, so it misses a replica that dissented only there.

## Lag behind entries that were undone

**How it showed.** A sound mirror with a stale upstream said `signed` 2,570 and a lag of 47 s while the judge was at entry 452, and was not ready. A tester found it.

**Cause.** `signed` was the highest index that three replicas had signed in any epoch.

**Fix.** A head of a later epoch is later, whatever its index, and one from before the mirror's own epoch does not count. So `signed` can fall at a restore.

**Test.** `what_was_signed_and_undone_does_not_count_as_lag` failed without it.

## A mirror that was paused

**How it showed.** A mirror was frozen through a salvage, at which its upstream stopped. It woke, took the undone entries, showed a balance of 300 where the judge had 21, and stopped for good. A tester saw that in 11 mirrors of 12.

**Cause.** The upstream's heads and entries had waited in the socket, so nothing timed out. The mirror never turned to its upstream anew, and so never asked for the epoch.

**Fix.** If a stretch from the upstream is complete 5 s or more after the one before, the mirror asks for the present epoch before it keeps it. It discards a stretch that ends in an earlier one.

**Test.** `a_mirror_that_was_paused_takes_no_undone_entry` failed without it.

**Cost.** Nothing while heads come each second. After such a gap, a mirror that cannot reach three replicas waits 5 s more. One that was paused through a new epoch needs one source with all the entries up to that epoch, like one that was restarted.

## An attack on those fixes

Twelve mirrors of twelve followed the judge after a pause, a kill, or an epoch that undid nothing. Five sound mirrors went through random pauses and such epochs, and none stopped.
The tester's other finds are in the next sections.

## A mirror that is behind its upstream

**How it showed.** Four mirrors had disks that took 1.5 s to flush, and were still fetching their upstream's backlog at a salvage. Each went on through the undone entries, showed a balance of 300 where the judge had 21, and stopped.

**Cause.** No stretch took 5 s, so nothing made the mirror ask for the epoch again.

**Fix.** A mirror already received each replica's pulses, and now keeps the latest. Before it keeps a stretch from its upstream, it also asks if any pulse names a later epoch, or if it has just lost touch with a quorum.
With that, four mirrors of four followed the judge. Those are one run each.

**Tests.** `a_mirror_that_is_behind_its_upstream_at_a_salvage_takes_no_undone_entry` and `a_mirror_that_is_behind_its_upstream_at_a_vouch_takes_no_undone_entry` failed without it.

**Cost.** A mirror waits up to 5 s when it loses its quorum. A replica whose pulses name a false epoch costs it one round of questions for each stretch.

## A mirror that reaches one or two replicas

**How it showed.** Four mirrors came back after a salvage while three replicas were down. All took the undone entries, and stopped.

**Fix.** If no three replicas agree within 5 s, the mirror takes the highest epoch that any names, unless it has caught that replica deviating. Such a word only ever raises the epoch.
While it waits for that epoch it keeps asking, and three that agree overrule it. With that, four of four followed the judge, in one run.

**Tests.** `a_mirror_that_reaches_only_two_replicas_takes_no_undone_entry` and `a_replica_that_names_a_false_epoch_holds_a_mirror_up_only_until_three_agree` failed without it.

**Cost.** One lying replica can make a mirror with an upstream stand still for as long as no three that it reaches agree. The mirror logs that and raises `MirrorBehind`. If it is cut off from the liar, it must also be restarted.
That cost cannot be avoided, since the mirror hears the same from a liar as from the one honest replica that it reaches after a salvage. To stand still shows nobody a wrong state.

## A long backlog before a new epoch

**Cause.** The entries up to a new epoch come as one stretch, and no stretch could be over 2 GiB. So a sound mirror with more to fetch stopped as `restored`. A tester found that by reading.

**Fix.** A stretch into a new epoch has no such limit. It is still bounded by half of the disk's free room, and by the number of its heads.

**Test.** `a_backlog_of_any_length_leads_a_mirror_into_a_new_epoch` failed without it. Unit tests have a limit of 24 MiB in place of 2 GiB, and no run had the real size.

**Cost.** A lying source can fill half of the free room for a while, when a mirror is about to enter a new epoch.

## A sound mirror that stopped at a vouch

**How it showed.** With about 1.3 s of log kept, a mirror and two that followed it stopped as `restored` at a vouch that lost nothing. With 8 MiB they did not.

**Cause.** A mirror gets `restored` there only if three replicas no longer have the entries after its own. The tester's logs fit that: the stop came 12 s after the vouch, and 8 s of that are the mirror's wait.
By reading, a mirror needs the restarted replica's signature, and redials it only every 2 s, which is longer than that log. That race did not recur in over a dozen runs on a busy machine, where the log lasted longer. A pause shows the same stop at will.
A mirror whose next entries are gone takes a snapshot, but it took none of a later epoch, which might have undone its log.

**Fix.** A replica's pulses name the last entry before its epoch. If three name one of the term of the mirror's last entry, and no earlier than that, nothing of the mirror's was undone. It then takes a snapshot of that epoch, and does not stop.
The pulses are not signed. But a mirror that takes a snapshot within an epoch already takes three replicas' word that it follows from its log.

**Test.** `a_snapshot_leads_a_mirror_into_a_new_epoch_only_if_three_replicas_have_kept_its_log` failed without it. A real mirror that was paused through a vouch and a purge stopped before the fix, and followed after it.

## Replicas that are rejoining

**How it showed.** After a salvage all five replicas were killed, and two were started again. Three mirrors came back and reached both. Each took the undone entries, showed a balance of 300 where the judge had 21, and stopped. A tester found it.

**Cause.** A rejoining replica has pulses, but serves no heads. A mirror counted its word only after a head, and forgot its pulse when the heads ended, which was at once.

**Fix.** A mirror keeps the epoch of each replica's last pulse after the connection ends, and goes on reading pulses until it dials again. That epoch counts towards the highest that any names.
It does not count towards three that agree, since an empty disk names the first epoch.

**Test.** `a_mirror_that_reaches_only_rejoining_replicas_takes_no_undone_entry` failed without it.

**Cost.** A replica that has named a false epoch and gone down counts as if it were still up, until it names another or the mirror is restarted. Three that agree still overrule it.

## A snapshot that was undone on its way

**How it showed.** New mirrors were paused while they downloaded their upstream's snapshot, and a salvage undid it. They woke, installed it, showed a balance of 300 where the judge had 21, and stopped. A tester found it.

**Cause.** A stretch was held to the replicas' epoch just before it was kept, but a snapshot only when its download began.

**Fix.** A mirror asks for the epoch once its upstream's snapshot is complete and signed, and discards one of another epoch. Stretches and snapshots are all that it keeps of an upstream's.

**Test.** `a_mirror_takes_no_snapshot_that_was_undone_on_its_way` failed without it.

**Cost.** A mirror that cannot reach three replicas installs such a snapshot 5 s later. A download during which a new epoch begins is wasted, even if that epoch undid nothing.

## A mirror that hears no replica

It followed a stale upstream as it was. This entry used to say that no fix exists, since a mirror behind a relay of a judge that was never restored hears the same. But that one can wait too.

**Fix.** While no replica that serves answers, a mirror keeps nothing from its upstream, and logs that. It does not count heads of a later epoch meanwhile either, since it could not find out whether those were undone ([L17](bug-L17-epoch-from-one-clock.md)).

**Tests.** `a_mirror_that_reaches_no_replica_takes_no_undone_entry` and `a_mirror_that_starts_while_no_replica_answers_takes_nothing_from_a_higher_epoch` were expected to fail, and pass.

**Cost.** A mirror can no longer run on an upstream alone, which the guide already advised against. The test and the fuzz target that did so now give it one replica, whose entries and rows are garbled.

## What is left

- A mirror follows its upstream for the moment that a pulse takes to arrive, and if the only replicas that it hears have been given up ([L26](bug-L26-three-that-wake.md)).

## A sound mirror that reached one or two replicas

**How it showed.** It stood still if its next entry was gone and a new epoch had begun, though that epoch undid nothing. It refused its upstream's base, which was of the old epoch. An independent test found this cost of heeding so few replicas.

**Fix.** The mirror reads the upstream's entries after such a base, and keeps none. If they hash to a signed head of the present epoch, it takes the base. Both streams keep their connection, though the mirror gives an idle upstream up every 5 s.

**Test.** `a_mirror_that_reaches_two_replicas_goes_on_from_a_base_that_a_new_epoch_has_kept` was expected to fail, and passes.

**Cost.** Those entries are read twice. An upstream that has stopped before the epoch delays the replicas' snapshot by up to 15 s more.

### An earlier try at it

The mirror read the upstream's entries after such a base, and kept none. If they hashed to a signed head of the present epoch, it took the base. That needs nobody's word.

The first version failed the test in 2 runs of 2. By reading, an idle upstream is dialled again every 5 s, and its signatures are missing until it has been vetted, which takes 5 s more with two replicas. A second version waited for them, and passed 4 runs of 10 on a busy machine. The likely cause of the rest is that the new connection ends the snapshot's stream. The fix above keeps the old connection for that reason.
