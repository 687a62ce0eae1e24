# N29: the workload `regions` has never passed (open)

**Found by** going through what the journal admits: [the fleet's runs](real-fleet.md).

**Suspected cause,** by reading. A follower counts its trip to the leader as waiting. With replicas 150 ms apart, that leaves 100 ms of 250 before a session's credit shrinks. No fix was tried.

**No test.** That cause is not confirmed, so a test of it could fail for another reason than the workload does.
