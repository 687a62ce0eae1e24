# F39, F40, Q13 and Q14: one key took what all of its payer's keys share

**Found by** an independent test of `36a35853` (F39, F40), and by reading (Q13, Q14).

## F39: places, processors and queues

**How it showed.** Eight requests with `n` of 128 waited for their own key's limit, and held all 1,024 places of intake. Another customer and the manager got 503s beside an idle server.

**Cause.** Everything was divided by payer, from the time when a payer had one key.

| What is shared | Now | Test |
|---|---|---|
| Places, on every route | A key with four or more may take another only while more are free than it has, and than a quarter | `no_key_can_take_every_place_of_its_payer_on_any_route`, `dozens_of_keys_that_take_all_they_can` |
| Parsing and tokenizing | Keys take turns within their payer, by the time that they have had. One key leaves one of its payer's places | `a_key_whose_requests_never_end_keeps_no_other_key` |
| The wait for a server | Each key has 16 places at the front, of its payer's 32 | `a_line_is_fair_and_holds_up_no_other_user_or_key` |
| The wait for a short balance | Each key has one request in its payer's line | `a_key_does_not_wait_for_a_short_balance_behind` |
| The port's memory and processor time | A connection belongs to its key | None of its own |
| The directory's lock | `provider.only` and `order` had no bound, and were searched for each choice. They now have at most 1,024 names | None of its own |

A payer can have any number of keys, so none can have places of its own. To let each take half of what is free was my first rule. On paper ten keys then leave none, so the last quarter is kept for keys with few. It takes 66 keys to fill a gateway now.

**Cost.** One key of several can have 512 requests in intake, where it had 1,024. A payer's only key is not held back. The port's shares are by key alone, so a payer with many keys has more of them than one with few.

**What is left.** Between gateways, the line for a short balance is still first come, first served.

## F40: an honest server was rated as failed

**How it showed.** Twelve requests whose fifth stop string came took a distant server's share of another customer's orders from a half to none.

**Cause.** An order carries four stop strings. Tokens past any stop string counted against the server at once, though it could learn of a fifth only from a permit.

**Fix.** Every permit has the same 2 s of notice, counted from when the output is long enough for it. The judge refuses a claim that runs past a string of the order, so those need no rating. That also ends a like fault, found by reading: a server that had to catch up with an earlier server's stream before it could end was blamed for those tokens.

A customer could also ask for more than a new server can back, and have it rest for each true refusal. A quick `TooLarge` that the judge's account bears out is now excused, for two reads of the judge.

**Tests.** `a_server_has_the_usual_notice_of_a_stop_string_that_its_order_does_not_have`, `an_order_that_is_too_large_counts_against_its_server_only_if`. `a_server_that_runs_far_past_a_stop_string_is_rated_as_failed` asserted the bug: its server sent everything before any permit. It now waits for the permit and 2 s more, and the assertion is the same.

**What is left.** A server that a key has really filled still declines, and rests for eight times as long as that took. Long prompts also count in a server's measured pace, which only `provider.sort` uses.

## Q13: made-up keys

A customer's first request at a gateway waited in one line with every made-up key. A new key now ends in a check that only its manager's secret gives, so it skips that line. Keys that were made before still wait in it, but it is now divided by the sender's address. Behind a proxy that does not help them. Test: `a_key_that_a_manager_has_made_is_told_from_a_made_up_one`. No flood was run.

## Q14: a rate across a minute's end

Requests were counted by the clock's minute. The books now keep a count for each second of the last minute. A request counts for 60 to 61 s, so a client at exactly its rate can get a rare 429. Test: `no_sixty_seconds_have_more_requests_than_the_rate`. The other half of Q14, on names, is [open](bug-Q14-names-never-come-free.md).

The scripts of F39 and F40 pass.

The new tests pass with these fixes. They were not run without them.
