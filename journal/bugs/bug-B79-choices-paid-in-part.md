# B79, B94 and the rest of B13: requests with several choices

**Found by** independent tests of the gateway, and B13's wait by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two gateways with one log each ordered part of a request, and both gave 429 (B79) | What a request had set aside was in its process | It is a row of `holds`, for all the choices in one transaction. A trigger lowers it as the purchase pays | `what_one_gateway_has_set_aside_is_kept_from_another_until_it_is_released_or_lapses`. The test of two racing requests can pass without the fix |
| A stream that reused a key paid for its later choices (B79). Two requests that raced under one key could each win some (B13) | The later choices waited only for the first one's first token | A request first keeps all its nonces for its own answers. It orders nothing while another answer's order stands, and no other request can order beside it | `no_choice_is_ordered_while_another_requests_order_has_the_idempotency_key`, `no_request_takes_one_choice_from_another_that_is_under_way` |
| A reused key got "the balance is 0" (B94) | A retry that had ordered nothing found the nonce spent on another answer, and kept its first error | It reports that answer | `a_reused_key_gets_a_422_though_its_limit_covers_only_some_of_its_choices` |
| An audited retry waited two minutes (B13) | Its claimed choices waited for credits that the others held, and those for them | The others are funded once as a check, and again after the claimed ones have ended | `an_audited_retry_does_not_wait_for_what_its_own_choices_have_set_aside` |

**Rejected.** To hold a stream back until its first choice is claimed would have left the race.

**Cost.** A key with a limit makes two more commits for each request, which are not flushed. A killed gateway's holds last for 20 s. A different request under a key whose order has failed gets a 503 until that expires, if it has several choices.

**Limits.** A gateway that is paused for over 20 s loses its holds, though no limit is passed. Gateways with different books cannot see one another's requests.
