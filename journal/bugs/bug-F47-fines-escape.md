# F47, F61, N24: a seller escapes the fine for a late contradiction

Fixed. What is left of [N24](bug-N24-cheating-that-costs-nothing.md) is the waste of advances.

**Found by** independent tests of `36a35853`. N24 had been found by reading.

**How it showed.** A contradiction after finality should have burned 77,024, and burned nothing. The seller had transferred its credits while a pending answer's collateral counted as cover, or the answer was final before an upgrade (F47). Or an accomplice had refunded the buyer (F61). A price of 0 did the same, and so did spending everything (N24).

**Cause.** The fine fell on free credits. One number, the held price, also stood for "this answer can still be contradicted".

**Fix.** At finality the price and the part of the collateral that would burn both stay locked, until the tokens go. A contradiction gives the price to whoever paid it, burns the rest, and clears a flag. The rule that kept a seller from transferring its liability is gone, with its refusal `liable`. The upgrade locks the fines of final answers from free stake and then balance, and notes in an answer's row what its server lacked.

**Tests.** rules `a_server_that_has_locked_all_its_credits_pays_for_a_late_contradiction_all_the_same`, which was an expected failure, `a_refunded_answer_is_fined_and_its_price_goes_back_to_the_challenger_that_paid_it` and `a_late_contradiction_burns_its_fine_whatever_the_price_was`. upgrade `the_fine_for_an_answer_that_was_final_before_the_upgrade_is_locked_until_its_tokens_go`.

**Cost in stake,** calculated. An answer locked its collateral C for the window, and about C/100 for the retention. It now locks about C/2 for the retention.

| Window | Retention | Stake for the same sales |
|---|---|--:|
| 1 hour, the default with audits | 1 hour | 1.5 times |
| 7 days, the default without | 1 hour | 1.003 times |
| 1 minute | 1 hour | 19 times |

A debt on credits that come free would have cost nothing, and was not built: it stops no cheater that spends everything and abandons its key.

**What I had wrong.** I first left `refunded_by` with the challenger when a refunded answer was contradicted. Nothing then showed that the fine had been taken, and the simulator's check of held credits failed on its fourth seed. It now names the server, who has in the end paid the refund.
