# B270: the retry of a voided answer got a 422

**Found by** an independent test of [voiding](bug-N21-salvage-keeps-claims-without-tokens.md).

**How it showed.** An answer's tokens were lost at every replica, so it was overturned and refunded. A retry with its `Idempotency-Key` got `idempotency_key_reused`, which does not tell of the refund, and not a 410.

**Cause.** The buyer gave up on an answer with no tokens before it looked at the status. The same held for an overturned lie whose tokens had been dropped.

**Fix.** It looks at the status first.

**Cost.** A retry with no key gets that 410 too, as it does for any overturned answer. It used to buy anew at once.

**Test.** `a_retry_goes_on_past_an_answer_that_was_given_up_though_its_tokens_are_gone` also retries with no audit.
