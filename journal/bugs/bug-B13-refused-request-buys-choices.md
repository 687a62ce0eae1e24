# B13: a request that got a 422 paid for its further choices

**Found** by an independent test of the gateway. A reused key with `n: 16` bought 15 answers that no retry could get.

**Cause.** Each choice has its own key, and all were ordered at once.

**Fix.** Choices that the judge has a claim for go first, and the rest are ordered only if none of those fails. Two different requests that race under one key can still each buy some choices.

**Cost.** A keyed request with several choices reads the judge once more for each. With a short balance, a retry of an audited one can wait two minutes, since its bought choices wait for credits that the others hold.

**Test.** `a_request_that_reuses_an_idempotency_key_buys_none_of_its_choices`.

The race and the wait were [fixed later](bug-B79-choices-paid-in-part.md).
