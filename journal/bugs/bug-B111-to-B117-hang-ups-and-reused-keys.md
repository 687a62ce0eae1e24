# B111 to B117: hang-ups, unsent orders and reused keys

**Found by** independent tests of whole markets and of the clients. B117 was a lead of an earlier one.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| B111 | An SDK's retry closed its stream, and paid for all 8,000 tokens | Only a request that held its purchase could abandon it, and one that repeats its call holds none | Any stream with no key can | `the_retry_of_a_try_that_ordered_nothing_ends_its_run_when_it_is_closed` |
| B112 | One of 8 choices failed in mid-stream, and the request and its retry paid for up to 13 | To drop the other choices looked like a hang-up | They run to their end | `a_choice_that_fails_in_mid_stream_cuts_no_other_short` |
| B113 | After a closed stream whose claim was late, the same request was streamed its start, and then failed | An answer can be passed over only before its first chunk | Every hang-up is noted, and a retry of such an answer sends nothing until its claim is known | `a_request_that_comes_before_a_closed_stream_is_claimed_gets_a_new_answer` |
| B114 | A zeroed `.format` file kept a gateway from starting | Any other text counted as a later format | Only a number does | `a_damaged_mark_of_the_format_is_written_again_and_a_later_one_is_refused` |
| B115 | A request while the only server restarted shut its key out, by its row's expiry for 31 minutes | The order was recorded, and never sent | An order that found no connection is withdrawn, if its row covers no other | `an_order_that_found_no_connection_reserves_nothing` |
| B116 | A used `Idempotency-Key` with more choices got a 200, and paid for them | No id covers the number of choices, or the stop strings | The log keeps a secret hash of both | `a_key_that_is_reused_with_more_choices_or_other_stop_strings_is_refused` |
| B117 | A response that crossed its client's close counted as received, if unread bytes came before the close, as TLS's goodbye does | A peek saw those bytes and not the close | They are discarded first | `only_a_response_that_came_after_its_peers_close_counts_as_lost`. The test through real TLS passed without the fix too |

**Rejected.** For B111, to take the nonce from a call that has ordered nothing: its retry may be ordering under it already. For B113, to forget a purchase whose claim is late: if the answer turned out whole, its retry would pay twice.

**Cost.** Each hang-up flushes a note before its permit goes out, and waits at most a second for that. The retry in B113 was not streamed as it was made, which became [B119](bug-B119-stream-withheld-after-a-closed-one.md).

**Other books.** A gateway with other books did not know B116's hash, so [the id now covers it](bug-N3-short-answer-for-a-reused-key.md). The test is `a_gateway_with_other_books_refuses_a_key_that_is_reused_with_more_choices`.
