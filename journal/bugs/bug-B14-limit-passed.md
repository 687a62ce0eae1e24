# B14: a key passed its limit

**Found** by an independent test of the gateway. A limit of 90 paid 180 across an overlapping restart, and one of 130 paid 210 after an `audit_timeout`.

**Cause.** A reservation was in memory, and ended with its request.

**Fix.** It is in the order's row until a claim or the expiry, and the limit is checked in the transaction that records the order. A retry uses its own order's part. This also closes N5.

**Cost.** A failed order keeps its part of a limit for over a minute.

**Test.** `an_order_that_may_yet_be_claimed_holds_its_part_of_a_limit_at_the_next_gateway` and `an_answer_whose_audit_is_overdue_counts_as_spent`.
