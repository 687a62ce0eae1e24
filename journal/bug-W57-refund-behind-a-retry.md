# W57: a retry that could afford nothing ended a purchase that another gateway went on with

Fixed.

**Found by** a tester of the clients.

**How it showed.** A user spent its last credits on an audited answer, which was a lie, and retried at a twin gateway while the audit was open. The twin replied `audit_failed`, which ends a purchase.
The first gateway then bought the next answer, which no request could get. After a top-up the retry paid again.

**Cause.** A try chooses its servers by the balance at its start. That was in the lie, so the retry had none, even once the lie was refunded. [W21](bug-W21-false-auditor.md#the-second-order)'s guard knows only of its own gateway's tries.

**Fix.** An audited retry whose balance ruled servers out reads it again before it gives up. If it has grown, the reply is 503, and the next try chooses afresh. A retry that could order nothing never ends the purchase.

**Test.** gateway `a_retry_that_could_afford_nothing_does_not_end_a_purchase_at_its_refund` fails without it.

**Cost.** One more read, and one more try, for such a retry. A request with a key counts as one.
