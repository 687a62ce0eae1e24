# F41, F43, F62, G5, Q44 and the first half of F42: wrong routes, bills and replies

**Found by** independent tests of `36a35853`, and Q44 by a review of its documents.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F41 | 14 to 20 of 100 conversations changed server as they grew, and lost their discount | A server's weight went by the price of each turn | A conversation weighs the price of 1,024 prompt tokens and 256 of output | `a_conversation_keeps_its_server_as_it_grows` |
| F42 | An ignored server got the prompt, if it was listed after the request came | Names and short keys were matched once, among those listed | They are matched at every draw as well, and digits in either case | `an_ignored_server_gets_no_order_though_it_is_listed_only_later` |
| F43 | After an `audit_timeout`, the retry got a 410 for its log-probabilities | They were saved only by a request that succeeded | They are saved with the receipt | `the_log_probabilities_of_an_answer_are_kept_though_its_audit_times_out` |
| G5 | The same, if the link broke between the last token and the receipt | They went with the sale | They are saved whenever a sale ends with all of them, and a failed save is owed. A reader checks them against the claimed tokens | `log_probabilities_that_have_come_are_kept_though_the_link_breaks` |
| F43 | A 503 told a buyer to name a caught cheater, while an honest server only asked too much | The directory forgot offers above its limit | It notes whether there is a sound one, and then names the limit | `a_buyer_is_not_sent_to_a_cheater` |
| F62 | A funded key got a 402 that blamed its payer | Its part of its limit was set aside at one price, and held against the next | Only a short balance gives that 402. Otherwise the request is funded anew | `a_key_that_has_the_credits_gets_no_402_when_the_price_rises` |
| Q44 | A retry of several choices could wait four minutes | Each wait for funds had two minutes of its own | All of a request's waits end two minutes after it arrived. A later one has 5 s to take what is free | None: it would take four minutes to fail |

**Cost.** At the upgrade, some conversations among servers with unlike tariffs move once. A seller with cheap prompts and dear outputs wins conversations by that fixed ratio, whatever theirs is.

The scripts of F41, F42, F43 and G5 pass. The recorder was not run on F62's seed, 652577.

## Older bugs that stay open

I read the entries of these again, and tried nothing new. Each still has its expected failure.

| Id | Why |
|---|---|
| [N2](bug-N2-last-credits.md), [B161](bug-B161-B162-retries-across-midnight.md) | Both need gateways with different books to know of each other's orders, and the judge sees an order only with its claim |
| [N10](bug-N10-balance-spent-elsewhere.md) | A true 402 needs a round trip to a far judge before every first token |
| [B127](bug-B127-offers-aim-a-gateway.md) | An address must be dialled to learn whose it is |
| [C8](bug-C8-gateway-places.md) | A slow server with stake sends what a crowded honest one does. Places by key do not change that |

The new tests pass with these fixes. They were not run without them.
