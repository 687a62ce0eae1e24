# X3: a server shut an honest buyer out for ten minutes

**How it showed.** After faults of the judge on a busy machine, 3,624 purchases of the busiest user failed with "too many of this user's orders are unpaid". No claim had been refused.

**Found by** the first survey, in a run of `tollgate load`.

**Cause.** An order whose nonce is spent counted as 512 unpaid tokens for ten minutes, even if the nonce was spent on that very order. A buyer sends an order again when it has not heard that it was claimed.
That this is what happened in the failed run is inferred. The test shows the mechanism.

**Fix.** An order that is sent again after its own claim counts for five seconds. It still counts, since it takes a place among the server's queries. A nonce that was spent on another order counts as before.

**Tests.** gateway `a_buyer_who_sends_paid_orders_again_is_not_shut_out`, and server `orders_that_are_sent_again_slow_their_user_down_for_a_moment`.

**Cost.** A funded user can make a server ask the judge about as often in five seconds as it could in ten minutes.

## An independent review

The unit test failed with repeats held for ten minutes. The workload that first showed the bug needs twelve cores, and has not been run again.
