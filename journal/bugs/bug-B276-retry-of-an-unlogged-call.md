# B276: on a full disk, an SDK's retry got an earlier call's answer

**Fixed** by [keyless-retries](../decisions/keyless-retries.md). There is no log of calls, and no byte of an answer goes out while the books cannot mark it as sent. The tests are `a_sample_that_has_gone_out_goes_to_no_retry_at_any_gateway` and `no_byte_of_an_answer_goes_out_while_the_books_cannot_mark_it_as_sent`. The rest is history.

**Found by** an independent check of clients' records.

**How it showed.** Two gateways shared a cache on a full disk. A call got a 503 at one, and its retry at the other got the answer of an earlier call with that body, in 141 cases of 141. That went on after there was room again.

**Cause.** A record of a call was dropped if its write failed. The peer knew only the earlier call, and took the retry for that one's.

**Fix.** Such records are kept, and written again every ten seconds. Meanwhile the gateway sets the date of its mark in the cache 16 minutes ahead, which needs no room and outlasts a kill. It does the same while a write is stuck. A peer or a successor that sees such a date repeats no call, and treats the retry as any other request.

My first version doubted every call for 15 minutes, and did not write the records at a stop. An independent test freed a full disk and restarted the gateway, and 10 of 10 later retries paid twice. A stop now writes them, and a call from over 20 s after the warning was last renewed is repeated as usual.

| Option | Result |
|---|---|
| Only write the records again | Reasoned. It leaves the time until then |
| Repeat no call while one's own writes fail | Reasoned. A peer's may succeed, and room comes back before the records do |
| Hold a lock as the warning | Reasoned. A restart, the usual cure for a full disk, would end it |

**Cost.** An SDK's retry lists the peers' marks. While a warning stands, one whose whole response was lost pays again. A disk that has become read-only takes no warning, and one that hangs gets it only after up to 15 seconds.

**Tests.** `the_retry_of_a_call_that_could_not_be_logged_gets_no_earlier_calls_answer`, `a_gateway_that_stops_logs_the_calls_that_it_could_not` and `a_warning_casts_no_doubt_on_calls_that_began_well_after_the_loss`. `the_retry_of_a_call_that_left_no_warning_gets_no_earlier_calls_answer` and `a_lost_response_is_repeated_while_a_peer_cannot_log_its_calls` are expected to fail.

## What an independent test of the second version found (open)

A gateway served a call on a full disk, its response was lost, and it was killed. The retry at a peer got another call's answer in two cases, each 10 times of 10. The first version gave none, and the release before both doubted no call at all.

- The peer had been paused for 40 s. It compares a call's age in the table's seconds, which stand still in a pause, with the warning's age by the wall clock. Keeping each call's wall time was not tried.
- A like call came 30 s after the kill, and before the retry. That is the price of doubting no later call.

The second version stays, since the first made every retry of a lost response pay twice for 15 minutes. Neither case has a test. Two keyless retries in a record of clients' requests also paid twice, 13 and 20 s after such a kill.
