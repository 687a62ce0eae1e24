# X30: a replica with undone entries said that its state was not the quorum's

**Fixed.**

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

Such peers' head of that number may still be of the old epoch, if the histories part well before the new one begins. By reading, the replica then calls itself deviant, and only the guide protects the operator.
