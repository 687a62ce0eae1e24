# B67: any refusal kept an abandoned answer on offer

**Found** by an independent test of the gateway. After a 400 to another key, a new request got the answer of one that had been abandoned 340 s before.

**Cause.** A request that ended unmatched renewed all its user's purchases, since it might have been a retry whose body was never read.

**Fix.** It does so only if its body is unread, or is that of an unfinished purchase. One with an `Idempotency-Key` never does.

**Cost.** None.

**Test.** `a_refused_request_that_cannot_be_its_retry_keeps_no_purchase_waiting`.
