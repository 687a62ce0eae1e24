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
