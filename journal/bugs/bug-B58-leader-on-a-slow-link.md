# B58: a leader on a slow link stopped the judge

**Found by** an independent test that recorded clients' requests under faults.

**How it showed.** The round trip between the leader and its peers rose by steps to 440 ms. The judge committed nothing for as long as that lasted, in the same term, with all five ready.

**Cause.** There are two leases. Raft takes an entry only if a quorum has answered something that was sent in the last 400 ms. The judge's own lease says when a leader falls quiet, and grows with the distance to 1 s. Between the two, a leader kept its followers with heartbeats and could write nothing. A refused write leaves no entry, so no check saw a stalled commit.

**Fix.** An answer that comes too late for Raft's lease does not renew the judge's either. The leader falls quiet, and the others elect one of their own.

**Rejected.** Counting refused writes, and handing over. That is one more mechanism, for a case that the lease exists to cover. A longer lease in Raft, which is also its election timeout.

**Cost.** None that was found: such a leader served nobody. Below 400 ms a distant leader still stays, and log time runs slow by design.

**Test.** judge `a_leader_whose_link_has_grown_too_slow_to_take_entries_is_replaced`. The simulator has no slow link to one replica, so it has no scenario for this.
