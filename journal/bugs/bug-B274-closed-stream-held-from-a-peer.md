# B274: a closed stream that was whole was paid for again at a peer

**Found by** an independent check of clients' records.

**How it showed.** A stream with no key had all its tokens, and waited for its audit or its receipt. The client closed it and asked a peer gateway, which bought a second answer. 630d404a had this too.

**Cause.** The first gateway kept the purchase until it had ended, for up to five seconds. A peer waits one second for a purchase that is held.

**Fix.** The purchase is freed as soon as its hang-up is noted, or its answer is known to be whole. The peer then decides as the first gateway would, which includes [closing it](bug-B237-closed-stream-paid-whole-twice.md).

**Rejected,** by reasoning. To have peers wait five seconds. They cannot tell a closed request from one that is under way, so every like request would wait as long.

**Cost.** At a peer, the same request now waits for the claim of a stream that was cut short, where it bought anew after a second.

**Test.** `a_whole_answer_that_waits_for_its_claim_is_free_for_a_peer_as_soon_as_it_is_closed`.
