# B87 and B88: a slow leader chose an unfit heir

**Found by** an independent test of [the fix for a slow leader](bug-B54-slow-disk-keeps-the-lead.md). That fix caused B88.

**How they showed.**

- B87: the follower with the fastest past flushes had a hung disk. The slow leader offered it the lead again and again, and tried no other.
- B88: four disks took 110 ms, and the fifth was fast, but its replica kept stalling. It lost the lead at each stall, and was handed it again.

**Cause.** The heir was chosen by its past flushes alone, with no memory of what had come of the last offer.

**Fix.** A peer that has been offered the lead is passed over for a minute, and then for twice as long each time, up to 15 minutes. A peer's time also includes its longest stall, which is the spread of its last 32 pings.

**Rejected.** The back-off alone. Each of four leaders would still have to learn for itself that the staller is unfit, at two elections each.

**Cost.** A new leader needs about 3 s of pings before it can hand over for this reason. On a jittery network, a slightly slow leader stays.

**Tests.** judge `a_slow_leader_tries_another_heir_if_the_fastest_has_hung` and `the_lead_does_not_go_to_a_fast_disk_whose_replica_keeps_stalling`.
