# Leads about a gateway's charges, records and leaks

Independent tests left these. "By reading" means that no run tried the lead again.

| Lead | Outcome |
|---|---|
| A refund in a gap of the feed is never noted | Fixed by [the books](../decisions/the-books.md): `a_refund_that_came_while_the_gateway_was_away_is_found` |
| A damaged log starts every key from nothing | The same: `a_damaged_log_is_kept_and_nothing_is_ordered_until_it_is_mended` |
| Undone answers stay listed after a restore | The same: `an_answer_that_a_restore_has_undone_is_neither_listed_nor_counted` |
| Sixteen refused events block a webhook | The same: `events_that_a_webhook_refuses_hold_up_no_others` |
| An `unaudited` answer's audit stays in `spent` | By reading, it does not: `spent` sums costs. The list's `price` keeps it, as it keeps a refunded price |
| A receipt undoes an `overturned` | By reading, it does not: a receipt never replaces the same claim |
| Each retry puts off an order's first look | By reading, it does not: the earlier time is kept |
| A retry at a second gateway is listed at both | No bug. Each log counts what its gateway gave out, and gateways with one log count it once |
| A key that is reused with other stop strings or another `n` gets a 200, or joins a sale with other stop strings | [Fixed](bug-N3-short-answer-for-a-reused-key.md), since the ids differ |
| An SDK's retry gets `idempotency_key_reused` in mid-stream | Reproduced, and fixed as [B187](bug-B180-to-B188-books-and-closed-streams.md) |
| A saved receipt is readable by all | Only over an old file. Fixed as B188 |
| An audited request buys again from a server that contradicted itself, if `provider.only` names it | So it does, and each such answer is refunded. Ruling that server out was tried and not kept: `an_error_names_the_order_that_stands_and_not_the_lie_before_it` expects the second order, and the manual lets `provider.only` name an overturned server |
| `GET /v1/answers/ID` gives another key's status and price | No bug. The judge's log shows both to anyone |
| A signed read has no expiry | Not examined |
| A gateway once vanished in 280 restarts, and a cluster once did not serve | Not reproduced. No record was kept |
| Purchases with no key that the promise check counts as paid twice | All 40 in a run of `rush` were traced. In 38 the client reset its connection with the response unread, and in 2 it had received all of it. Both [have no cure](bug-W22-refused-and-charged.md#what-has-no-cure). The older runs' records are gone |
| `no_token_past_a_stop_string_is_paid_for_and_the_shorter_claim_is_right` failed once under load | With its process paused at random, the server twice had no timely word from the judge, and the gateway rightly gave a 503. The test took that for an answer, and now asks again. It also fails on a full disk |
