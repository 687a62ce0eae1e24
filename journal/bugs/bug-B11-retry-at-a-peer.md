# B11: a prompt retry at a peer paid twice

**Found** by an independent test of the gateway. 69 of 1,200 did, with no fault. Now 0 of 1,200 do.

**Cause.** The retry overtook its client's close. The peer looked once, and only at free purchases.

**Fix.** It also looks at those that are held, and waits about a second for them. The first version did not wait if it knew of a free purchase. The test's second hop showed that this knowledge can be stale. A 503 in place of the wait was rejected, since two samples of one prompt would refuse each other. A gateway that stalls for longer still lets the retry pay twice.

**Cost.** A request that may be a retry reads its peers' logs, and waits if a like one is under way there.

**Test.** `a_retry_at_a_peer_waits_for_a_gateway_that_has_yet_to_see_its_client_leave`.
