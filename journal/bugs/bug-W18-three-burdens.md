# W18: an old seat, a drained stake and a short deadline

**Found by** the first survey's reviews of the honest parties and of the rules.

Three small ways in which a party that did everything right lost something.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A watcher was killed, and started with another model. It kept its old seat, missed the next audit, and lost the bond | The check at the start read no seats | A watcher leaves its key's seats for other models, and then checks what is open. An audit that it owes there refuses the start | tollgate `a_watcher_leaves_the_seat_that_its_key_has_for_another_model` |
| A server with the least stake sold one right answer at a profit, and was no longer bonded | A drawn audit is paid out of the stake, and the price goes to the balance | The audit's price counts as stake while the answer is pending, as a challenger's fees do. It goes back to the stake out of the answer's price | rules `a_server_that_loses_no_game_stays_bonded_when_its_audit_is_passed` |
| A key that sold and challenged owed 9.2 hours of work, and was given 4.7 for a dissection | The reference schedule counted only dissections | `Clock::owe` adds every move to the schedule | rules `a_servers_deadline_covers_the_picks_that_it_owes_as_a_challenger` |

Each test fails without its fix. `the_audit_of_an_answer_that_was_sold_for_nothing_stops_counting_as_stake` shows that a server cannot pass its stake to an accomplice's seat and stay bonded.

To put the price back only at payment was not enough. A server with exactly the least stake was then refused every claim from the pass until the window closed.

## Cost

A new format of the rules. A cheater's picks now lengthen its reference schedule, but no deadline passes the one that its backlog gives.
If one key runs a watcher for each of two models, each start takes the other's seat for up to 2 s.

## An independent review

**Counting picks let a lone cheater stall for longer than `quote` says.** It challenged its own 100 lies and followed the watcher's picks late. That took 951 s where 572 were quoted, and it lost no game as a challenger.
Now a pick on one's own answer is not in the schedule: `a_cheater_that_challenges_its_own_lies_stalls_no_longer_than_the_outlook`. Two cheaters who challenge each other's lies can still buy time so, as accomplices.

Reading found no way to stay bonded cheaply on audits' prices, since each counts only while its answer's collateral is locked. The random test of the rules passed on 1,400 fresh seeds, before the change above.

## A second review

The random test of the rules passed on seeds 2000 to 2599 after that change, with no assertion fired and no honest party the loser. By reading, only a key that challenges its own answer loses time in the schedule.
An honest server never does. A watcher under a server's key would, only if the two disagreed.
