# W57: a retry that could afford nothing ended a purchase that another gateway went on with

Fixed.

**Found by** a tester of the clients.

**How it showed.** A user spent its last credits on an audited answer, which was a lie, and retried at a twin gateway while the audit was open. The twin replied `audit_failed`, which ends a purchase.
The first gateway then bought the next answer, which no request could get. After a top-up the retry paid again.

**Cause.** A try chooses its servers by the balance at its start. That was in the lie, so the retry had none, even once the lie was refunded. [W21](bug-W21-false-auditor.md#the-second-order)'s guard knows only of its own gateway's tries.

**Fix.** An audited retry whose balance ruled servers out reads it again before it gives up. If it has grown, the reply is 503, and the next try chooses afresh. A retry that could afford nothing never ends the purchase.

**Test.** gateway `a_retry_that_could_afford_nothing_does_not_end_a_purchase_at_its_refund` fails without it.

**Cost.** One more read, and one more try, for such a retry. A request with a key counts as one.

## The attack on the fix

A tester made a user pay twice in the same way with no want of credits: the twin had no other server, or a lower price limit. The new read could also miss a refund that the first gateway had already spent.

**Cause.** The first gateway's try went on buying after its client had left, and the twin knew nothing of it.

**Second fix.** A try whose client has left orders no further answer, since a retry does that for itself. A retry with no server also looks for an unexpired order in its twins' folders before it ends the purchase.

**Tests.** gateway `an_audited_request_whose_client_has_left_buys_no_second_answer` and `nor_does_one_at_a_twin_of_the_gateway_that_made_that_order` fail without it.

**Cost.** A retry that comes after a refund waits for the next answer, which used to be bought meanwhile.

On real gateways, users then paid only for what was delivered, in all 26 of the tester's cases.

**Limits.** If the first gateway still has the first request's connection, a retry with a key at such a twin can say `audit_failed` while the first buys the next answer. The same key then gets that answer, and pays no more.
By reading, a gateway that stalls between choosing to go on and saving that order, while its client leaves and a twin ends the purchase, still pays for that answer.
