# B120 to B125: prices that differ or change, and waits

An independent check of clients' records found B120 to B122, on real processes. A design review found B123 by reading. B124 and B125 were leads of earlier tests.

| Id | How it showed | Cause | Fix | Test, in the gateway |
|---|---|---|---|---|
| B120 | A chat with no limit got only 503s, if its user could afford a whole context at a dead server alone | That server's price said that no limit need be lowered, so dearer ones were ruled out | That choice goes by the servers that answer probes | `a_user_who_could_afford_a_whole_context_only_at_a_dead_server_is_served_by_a_live_one` |
| B121 | An answer ended in `length` with most of the balance left | Its limit had been lowered for a dear server, which then failed | The limit is worked out anew at a cheaper server | `a_limit_that_was_lowered_for_a_dear_server_rises_again_at_a_cheaper_one` |
| B122 | After a rise in price, requests that had waited for a key's limit got a 429 | Their parts were sized at the old price | They give their parts up and ask again | `requests_that_wait_for_their_keys_limit_through_a_rise_in_price_take_turns_at_the_new_one` |
| B123 | Under a crawling clock, a purchase waited for a silent server almost without bound | Any tick restarted its limit on real time | Each deadline is in both clocks, and one read of the judge may take 5 minutes | `a_clock_that_crawls_does_not_stretch_a_wait` |
| B124 | A crowded server was rated as failed, and rested for up to an hour | A run that gave way had sent tokens | For an order that grows, that is a decline | `a_run_that_gives_way_is_no_failure_of_its_server_unless_its_limit_was_stated` |
| B125 | A 503 just after a server had restarted at another price | The new process did not know the price that gateways had read | It reads that in its own offer, and honours it for a minute | `a_server_that_restarts_at_a_new_price_serves_those_who_have_read_only_the_old_one` |

**Options rejected.** For B122 I first meant to queue a purchase whose order passes the limit. Four that each hold a quarter and need a third would then have waited for each other.
For B123, a purchase could have turned to another server. But a crawling clock means an overloaded judge, and the first server may only be waiting for its receipt.

**The cost.** If the dear server of B121 claims its shorter order after all, a stream that has had more tokens ends in `diverged`.
Purchases that used to wait out a crawling clock now get a 503. The limit on one read has no test.

## What those fixes left

Each of these tests failed before its fix.

| Id | How it showed | Fix | Test, in the gateway |
|---|---|---|---|
| B120 | The one request that found the cheap server dead got a 503 | Once all that it can afford in full have failed it, a purchase goes to dearer ones, at a lower limit | `the_request_that_finds_the_only_affordable_server_dead` |
| B120 | A request that was declined at the old price got a 429 at the new one, if its key's other requests held the limit | It gives up its part, and waits for up to two minutes | `a_request_that_was_ordered_before_a_rise_in_price` |
| B125 | A second restart made a server forget the price that gateways had read | A gateway that is declined for its price reads that server's offer from the judge, and orders again. It does so once for each server | `a_request_that_is_declined_for_an_old_price` |

For B125 I first meant to keep old prices on the server's disk. But that is only a cache, and a gateway can be late for other reasons.

**The cost.** A chat that can afford its whole limit only at some servers reads the balance once more. A signed order keeps its part of a limit until it expires, so requests that all need more can wait for each other that long.
A stated limit that the balance or the key covers only at the old price still gets a 503, and its retry a 402.
