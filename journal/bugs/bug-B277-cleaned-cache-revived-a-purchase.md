# B277: cleaning the cache brought back a purchase that a peer had delivered

**Fixed** by [keyless-retries](../decisions/keyless-retries.md). The cache holds no purchase, and peers take one in a transaction. The tests are `an_answer_that_nobody_has_seen_goes_to_just_one_like_request` and `books_that_have_been_copied_offer_no_answer`. The rest is history.

**Found by** an independent check of clients' records.

**How it showed.** A client gave up at one gateway, and got its answer from a peer. The cache was cleaned later, and a new request with that body got the old answer, in 6 cases of 6.

**Cause.** Only a missing file tells a gateway that a peer has taken its purchase, and it looked only when a like request came. After a cleaning every file is missing, so it put that one back too.

**Fix.** A gateway looks at its unfinished purchases' files every second. One that has gone while the mark is there is a peer's, and is neither put back nor served from memory.

**Rejected,** by reasoning. To ask the log of purchases: peers need not share it, and a row that a full disk has kept out would lose a purchase.

**Cost.** One `stat` a second for each unfinished purchase. A purchase that a peer takes in the last second before a cleaning can still come back, and its answer is then given once more, for nothing.

**Test.** `a_purchase_that_a_peer_has_delivered_does_not_come_back_after_a_cleaner`. `a_purchase_that_a_peer_takes_just_before_a_cleaner_comes_does_not_come_back` is expected to fail.

## What an independent test of the fix found

A cleaner that took 1 to 4 s made 5, 33 and 200 of 200 retries pay twice at a lone gateway. The files that it removed before the mark passed for ones that a peer had taken. A gateway with no peer now notes none.
Beside a peer that stays open, since the two cases leave the same files. The fix stays, because it prevents a wrong answer, and such a cleaner made retries pay twice before [B275's fix](bug-B275-cleaned-cache-paid-twice.md) too. Not tried: having the peer leave a sign.

`a_lone_gateways_purchase_outlasts_a_cleaner_that_reaches_the_mark_later` shows the first. `beside_a_peer_a_purchase_outlasts_a_cleaner_that_reaches_the_mark_later` is expected to fail.
