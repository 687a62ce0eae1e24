# X23: the 503 of an audited purchase named the wrong answer

Fixed.

**How it showed.** An audited request bought a lie, which was refunded, and ordered again from a server that was paused. Its 503 named the lie, and not the order that could still be claimed.

**Found by** a tester of the clients, on real processes.

**The cause.** An error with no id of its own was given that of the purchase's first order.

**The fix.** A purchase gives the id of the answer that it ended on, whatever its result.

**Test.** gateway `an_error_names_the_order_that_stands_and_not_the_lie_before_it` fails without it.
In the first case, run again, all 14 errors named an order that had no claim yet. The cheater may then take that order on a retry, so the answer that is delivered can still have another id.

**What it cost.** Nothing.

**The limit.** A retry that cannot reach the judge names the answer that it was asking about, since it cannot know that a later one was ordered.
