# B233 to B235: credits were held twice, and a deleted key went on ordering

**Found by** an independent test that held a record of clients' requests against the promises.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| B233 | A chat with no `max_tokens` was retried after its client's timeout. It ended in `length` with 6,012 of 12,000 credits left | Each try held credits for the same tokens | A user's holds are found by their purchases' nonces, and all tries share one |
| B234 | While an answer waited for its audit, another chat was cut short with 1,551 credits unused | The judge had taken the price, and the hold still had it. The finished choices of a request had the same fault | A claim takes its price out of the hold, once for each answer. A failed audit's refund puts it back, for the next answer |
| B235 | Twenty waiting requests of a key were all bought after the key was deleted | A request kept the key as it was at its arrival | Each order looks the key up again, with its limit. The file is looked at again unless that was done in the last 100 ms |

A key's limit already grouped its holds by nonce. The balance had been given its own ledger, without that.

**Cost.** A stream whose key is deleted ends in an error if its server fails, and is not ordered again. A waiting request gets a 503 if it orders just while the file is half written. An order that has waited costs one `stat`.

**Tests.** gateway `a_retry_shares_the_credits_that_its_first_try_holds` and `a_waiting_request_orders_nothing_once_its_api_key_is_deleted_or_has_a_lower_limit` failed before. `an_answer_that_waits_for_its_audit_does_not_count_twice` first failed for a mistake of its own: its second user had the first one's key file.
`two_tries_grow_to_the_whole_balance_and_their_claim_counts_once` was written with the fix.
