# A new history begins closed

Current.

## The problem

A restore takes the whole state back, and six faults followed from that one fact.

| Fault | What came back |
|---|---|
| [B142](../bugs/bug-B142-restore-admits-a-removed-reader.md), [B290](../bugs/bug-B290-a-vouch-admitted-a-removed-reader.md), [B263](../bugs/bug-B263-a-barred-seat-reads-new-audits.md) | A removed reader |
| [Payments](payments.md) | A revoked issuer, and the references of undone payments |
| [B80](../bugs/bug-B80-undone-answer-claimed-again.md) | Log time, and so every order since the backup |
| [Redemptions](redemptions.md) | Credits that had been paid out |

Readers had a mechanism of their own: the operator told each replica of its removals before the history began, and each kept a second list of bars in memory. That took three fixes, and a restart of a replica still emptied it.

## The design

- **The leader logs where a history begins,** ahead of any other command. It knows of a restore or a salvage from the operator's signed order, which every replica of that history has. A vouch that accepts a loss [travels and is saved in the same way](#who-knows-of-a-vouch).
- **It begins closed.** Log time stands still, only the operator's transactions are taken, and a private market's tokens go to no key. B142 had rejected closing because honest watchers would be kept out while time ran. Time does not run.
- **The operator reopens it,** by a decision that names the epoch. The command first repeats the removals that its directory knows, burns paid redemptions again, and lists whoever would still read or issue.
- **Orders and payments name their epoch,** and are void in a history that began later. So are the operator's own decisions, since closing raises the charter's version past them.

**Two wrong first tries.** The rules at first took any step of two epochs for a loss, which needed no command. But one stolen replica can push the term into any epoch, and so could close the market and void every order. Three existing tests showed that, which had not been run.

Closed ticks at first did nothing. Replicas then signed no heads, so a replica whose entries had been undone was not found out until the market reopened. An existing test of recovery showed that. A closed history now has an endless grace, the same as an upgrade's, in which heads go on.

**Two more faults of the first version,** both found by existing tests of restores. A gateway's probe named epoch 0, so no server of a restored market passed it. And the leader's command waited for its first tick, so `reopen` could see an open market and leave it closed.

## Who knows of a vouch

At first the operator showed a vouch that accepts a loss to every replica that answered, and each remembered that in memory. A replica that restarted before the election, and then led, closed nothing. Nor did one that had been missing, and came back in time to win.

The replica that takes such a vouch now saves it with the operator's signature, before it raises its term. It goes to the peers in the crash vector, which precedes every message after a change. So no replica hears of the new term without it. It is spent once a history has begun in a later epoch than the one that it names.

| Option | Why not |
|---|---|
| Save the note, and keep showing it to all | It misses the replica that was away. A vouch that was refused would also stay on some disks for good, and those would withhold tokens after two true vouches |
| Pass on the vouch's own epoch, unsigned | A stolen follower could close the market, or hide a real loss behind a higher number |

Two things follow from a note that lasts.

- A new leader's state may be from before the history began. It would begin the history again, if a true vouch had raised the epoch since. So a leader that sees an unlogged history proposes nothing until it has applied its own first entry.
- A vouch that names too early an epoch counts as spent. So the operator names the highest that any replica reports, if its own record is behind that.

If a vouch fails after it has been saved, the market can close once though nothing was lost.

## Options

| Option | Why not |
|---|---|
| Close at every epoch | A true vouch loses nothing, and should not stop a market or leave its runs unpaid |
| Reopen with no question, once the known removals are repeated | That leaves B142: a removal that another copy of the directory made. Only a person can know of it. The question is skipped where no key has any right |
| Keep a list of who may read, in place of who may not | It is just as stale in a directory that missed the removal |
| Let log time leap forward, to expire old orders | Every open game would be forfeited, and nobody knows how far the lost history got |
| Take an order with no epoch in any history | Earlier releases' orders are exactly those that a later restore must void. None counts as 0, and an upgrade begins no history, so an outbox from before it is still paid |

## Cost

- A restore serves nobody until the operator answers. A script needs `wait --reopen`.
- A run that is under way at a salvage is not paid, even if the salvage lost nothing.
- An order takes 8 bytes more once the judge has left epoch 0. A server reads the charter as it opens, so that it runs no order that the judge would refuse.
- Reads do not wait for that command. So a replica withholds tokens and evidence as soon as it knows of the order, and the charter until it has applied the command. Without that, `reopen` could find the market open a moment before it closed.

## What it does not cover

Replicas that go back to images begin no epoch, and a false `vouch` with no `--accept-loss` begins the very next. Both are outside the fault model. And a stolen replica that leads can close the market, as it can stop it in other ways. `wait` and `vouch` still repeat removals then, and a listing of redemptions still finds those that are gone.

## Tests

- rules `a_new_history_stands_still_and_takes_only_the_operators_acts_until_it_is_reopened` and `nothing_that_was_signed_in_an_earlier_history_is_taken_in_a_new_one`.
- judge `a_reader_whose_removal_is_undone_neither_reads_nor_challenges_nor_is_drawn_meanwhile`, which was B263's expected failure.
- judge `a_loss_closes_the_market_though_every_replica_restarts_before_the_election` and `a_loss_closes_the_market_though_a_replica_that_was_missing_wins_the_election`, which both failed while the vouch was kept in memory. The two tests after them fail without the leader's wait, and without the operator's look at the epochs.
- tollgate `a_restored_market_stays_closed_until_the_operator_has_seen_who_would_read_and_issue` and `a_market_that_serves_again_with_no_last_vouch_is_closed_to_the_reader_that_it_admits`, which were B142's and B290's.
- The simulator's operator reopens each history after up to a second, in which nothing may move. It then sends every redemption of the lost history again, as a dishonest replica could.

The two tests of the rules failed with the epoch's comparison and the endless grace taken out. No test shows a replica sending a refused payment again within its 2 s, and the simulator has no planted bug for any of this.
