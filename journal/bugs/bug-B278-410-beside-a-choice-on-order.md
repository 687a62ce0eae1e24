# B278: a keyed retry got a 410 while another choice was on order

**Fixed** with [keyless-retries](../decisions/keyless-retries.md). A fallen keyed choice is always replaced, whatever the other choices have, and also if it falls during the request. An audited stream skips its fallen answers along the audit's own chain of nonces, so the same key without `stream` finds the same purchase. The test that was expected to fail now passes, and `a_keyed_choice_that_falls_during_its_request_is_replaced_even_in_an_audited_stream` has the other two cases. The rest is history.

**Found by** an independent test of the fix for [B295](bug-B295-one-overturned-choice-stranded-the-rest.md), which left this case.

**How it showed.** One of two choices was overturned, and the other's server was slow. The retry got a 410, and the slow choice was then claimed, paid for and never delivered.

**Cause.** A fallen choice was replaced only if another had a claim. But an order stands after its request has failed.

**Fix.** It is also replaced if the log of purchases has an order for another.

**Cost.** Reads of that log, once a choice has fallen. A gateway with other books does not know of the order, and still gives the 410 until the claim.

**Test.** `a_keyed_retry_replaces_an_overturned_choice_while_the_other_is_only_on_order`. `a_gateway_with_other_books_replaces_an_overturned_choice_while_the_other_is_on_order` is expected to fail.

## What an independent test found afterwards (open)

- A keyed, streamed and audited request with several choices gets a 410 at every retry after one lie, and its other choices stay paid for. `630d404a` does so too. [B295's fix](bug-B295-one-overturned-choice-stranded-the-rest.md) leaves audited choices to their own chain, which a stream never follows. To replace them as well could pay twice, since the same key without `stream` does follow it.
- A choice that falls during a keyed retry gives a 410, in 6 requests of 8. The next retry succeeds, but an SDK makes none.

Neither has a test.
