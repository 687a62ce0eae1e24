# N16: parties that all dial every replica can slow the clock

**Found by** going through what the journal admits: [an earlier fix's limit](bug-clock-waits-for-a-party-that-waits-for-it.md).

**How it showed.** Large packets are lost on the way to all five replicas, so every party connects to all five, and stays for 20 s. Beyond 2,047 parties that fills the slots.
That was never run at full size. But [the restored check of pace](../runs/loosened-checks-clock.md) failed 31 of 60 simulated runs in which a crowd dials every replica.

**Cause.** The leader paused for 12 s in each round whenever it had turned any bonded key away, even one that a follower was serving.

**Fix.** The leader remembers whom it has refused or evicted, and waits only for those that nobody serves now. A key is served if the leader hears it, or a follower does that has reported in the last 600 ms, keeps up with the log, and is not behind with its parties.
And a party that was missed keeps all five connections for 4 s. It then keeps its home, and one replica that hears it if its home does not. Before, it dropped that one too after 20 s, and was missed again.

**Rejected.** Forgetting a refusal once its key has been heard. The report may be older than an eviction at that follower.

**Cost.** The clock no longer waits for a party in no dispute that has a sound follower and wants the leader too. Two processes with one key count as one. In each poll of a crowded port, every waiting key is looked up in five lists.

**Tests.** sim `a_crowd_that_takes_every_slot_keeps_no_party_out_for_long`, which also holds the time that an honest party is outside to its old limit; judge `the_clock_waits_for_a_party_that_is_refused_or_evicted_only_while_nobody_serves_it`;
client `a_party_that_was_missed_soon_keeps_only_its_home_and_one_replica_that_hears_it`.
