# F44: new terms applied to old answers

Fixed.

**Found by** independent tests of `36a35853`, in four ways.

**How it showed.** After `operator terms --replay-price`, a server paid a volunteer 50,230 in place of 6. The watcher that overturned a lie ended 99,587 poorer, in place of 51,085 richer. An audited order that was under way took its key past its limit.

**Cause.** The collateral was fixed at the claim, and everything that is paid out of it was priced by the terms of the day: fees, the burn, a volunteer's reward, a forced audit, the audit share and its wait. An order did not say what its audit may cost.

**Fix.** The judge keeps the terms that it has replaced, each with the first answer that they no longer cover. The present terms are private to `prices/terms.rs`, which gives the whole only for an answer's number. An order with an audit signs a price of a replay, and pays no more. See [the decision](../decisions/terms-of-a-claim.md).

**Tests.** rules `changed_terms` plays each story with and without a change, and compares every party's funds. The reference model of `a_hostile_crowd_gets_the_outcomes` now prices by the claim's terms, under random amendments. The simulator's kind `amendments` changes the terms under faults, and `answer-has-the-present-terms` is its planted bug.

**Cost.** A new format of the rules, and 8 bytes on an audited order. Answers that are pending at the upgrade get the terms of that day, since earlier ones were not kept.

**What I had wrong.** Nine tests used an empty amendment to give challengers games of their own, since a new version of the terms made a new deposit. Those now use a switch that only tests call.

The first fix opened a hole, which an independent test found. A server ran an order that stated too low a price, the judge refused the claim as expired, and that costs a buyer no trust. So answers were free. A server now reads the terms beside the seats, and declines such an order before it runs; a gateway then signs a new one. See gateway `an_order_that_does_not_allow_its_audits_price`.
