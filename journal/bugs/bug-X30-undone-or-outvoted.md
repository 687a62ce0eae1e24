# X30: a replica with undone entries said that its state was not the quorum's

**Fixed, but for [one narrow case](#what-is-left).**

**Found by** a tester of the operator's tools.

**How it showed.** Two replicas came back after `vouch --accept-loss` had undone their entries, and were paused for a second. In 6 returns of 8 they stopped with "this replica's state is not the quorum's".
For that message the guide says to ask a mirror, and the mirror named the three right replicas as its `deviants`. To follow the advice would have given up the present history.

**Cause.** Undone entries give other hashes too. The comparison of hashes raced with the first call of a leader, which shows that entries are undone.

**Fix.** A replica that is outvoted also asks its peers whether their logs rule out its last applied entry. If two say so, it stops as one whose entries are undone.
The guide now says that a mirror from before a new epoch cannot tell which replicas are wrong.

**Test.** judge `a_replica_that_is_outvoted_over_undone_entries_says_that_they_are_undone` fails without the fix.

**Cost.** One more question to each peer, which goes out together with one that was asked anyway.

## Peers whose logs no longer show it

The fix missed peers that had purged the entries at which the histories part, and had then restarted. Nothing that they knew ruled the old entry out, so the replica still called itself deviant. **Found by** reading.

They keep their heads for longer. So an outvoted replica now also stops as undone if the quorum's head of that number is of a later epoch than its own. That costs no further question.
The guide now says how to recognise a mirror that holds the old history, and what to do then.

**Test.** `a_replica_with_undone_entries_is_not_called_deviant_whatever_its_peers_did_since` fails without that.

## The attack on the first fix

A tester of restores showed the same gap with real processes, in 3 clusters of 3. It also showed when three peers had had their disks changed, and an undone backup was then restored. With the second fix, both say that their entries are undone.

The first fix held in 12 returns of 12 in which two peers' logs still reached back. Five true deviants, each with a balance changed in its memory, all stopped as deviants within 3.2 s.

## A snapshot came before the comparison

**Found by** running the tester's case again. The leader's snapshot was installed within the second that a comparison takes. The replica then stopped as undone, but its disk no longer held the undone entries, and it rejoined at its next start.

**Cause.** The check before a snapshot asked only whether the peers' logs rule the entries out.

**Fix.** It now also asks for their head with the number of the replica's last, and stops if three have the same one of a later epoch.

**Test.** `nor_does_it_from_peers_that_have_purged_their_logs_and_restarted` fails without that.

**Cost.** One more question to each peer before a snapshot of a later epoch. It goes out together with the other.

## Histories that parted well before the new epoch

After [L3](bug-L3-advice-that-loses-data.md), the peers' head of that number may still be of the old epoch. The replica then called itself deviant, or took a snapshot in place of its undone entries.
It also took that snapshot if fewer than three peers had the head, or if all its undone entries came after its checkpoint.

**Fix.** It now also asks its peers for their *milestones*, the log's hash at the 1st, 2nd, 4th... entry of each term. It works out its own up to its last committed entry, from the log where it has yet to apply that.
It stops as undone if two peers of a later epoch have other milestones within the stretch that both sides keep.

**Why that loses nothing.** It only adds a reason to stop, which keeps the disk. A sound replica's committed entries are the judge's, so its milestones are too. They depend on the log alone, so a replica whose state is wrong is still called deviant.
Peers of an earlier epoch do not count, so disks that a salvage gave up stop nobody ([L19](bug-L19-outvoted-by-given-up-disks.md)).

**Tests.** `so_does_one_whose_history_parted_from_its_peers_well_before_their_new_epoch` and `such_a_replica_takes_no_snapshot_in_place_of_its_undone_entries` fail without it. The second also fails if only applied entries are compared.
`a_replica_that_missed_an_epoch_and_has_nothing_undone_takes_a_snapshot` is the other side.
With real processes, the tester's two cases said that their entries are undone, and three true deviants still stopped as deviants.

**Cost.** One more kind of question between replicas, with an answer of up to 12 KiB. It goes out together with the others, and a release that does not know it counts as silent.
Before a snapshot of a later epoch, a replica reads and hashes its log since its checkpoint.

**Considered, and not built:** to stop as undone whenever the quorum's head has another term or index. The state decides where heads fall, so a true deviant's may differ in that way too.

## After hundreds of elections

A replica keeps 1,024 milestones, which is at least thirty terms. Peers that had had more elections could show nothing by them, and the replica took their snapshot.

**Fix.** That snapshot now has [the lineage](../decisions/lineage.md), and the replica stops if it rules out a committed entry. `undone_entries_are_kept_though_the_peers_have_had_hundreds_of_elections` was expected to fail, and passes.

## What is left

What a new epoch undid is known for ever. A fork within one epoch, which takes three old images ([L3](bug-L3-advice-that-loses-data.md)), is forgotten after 4,096 elections.

A tester had a sound replica take a snapshot across a vouch or a salvage that lost nothing. It served in six runs of six, within 4.3 s. That was before the milestones were compared.
