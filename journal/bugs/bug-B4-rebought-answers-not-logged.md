# B4: answers bought after a failed audit were not logged

**Found** by an independent test of the gateway. Of three overturned answers, two were listed. After a kill, a user had paid 220 and its key had spent 0.

**Cause.** The HTTP layer logged the first and last id of a purchase, and the buyer's loop ordered others.

**Fix.** The buyer asks its `OrderBook` before it signs any order. A note in the audit's loop was rejected, since the next new way to order would miss it too.

**Cost.** An audited order reads the terms once more. An audited request that may buy again holds its part of a limit twice over until it ends, so that no other takes its refund.

**Test.** `every_answer_that_an_audited_request_buys_is_listed`.
