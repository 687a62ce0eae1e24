# W39: a gateway's pause counted against a retry's five minutes

Fixed.

**How it showed.** Three clients with no key retried within 5 s. Their gateway was paused for 305 s, with the retries in its sockets, and each then paid again. After a pause of 240 s none did.

**Found by** a tester of the clients, on real processes.

**The cause.** Unfinished purchases aged by a clock that runs through a pause.

**The fix.** They age by a count of the seconds in which the gateway has run.

**Test.** gateway `a_purchase_waits_for_five_minutes_in_which_the_gateway_runs`.

**What it cost.** One timer a second. A starved gateway remembers for somewhat longer than five minutes.

## Two more waits

**Found by** a tester of the clients. In both, the retries were sent within seconds and paid again.

| How it showed | Fix | Test, which fails without it |
|---|---|---|
| A gateway was full for over five minutes. It refuses a request before it reads the body, so the retries renewed nothing | A request that ends before it is matched with a purchase starts the time of all its user's purchases again | `a_purchase_waits_for_as_long_as_its_users_requests_are_refused_unread` |
| A retry waited for 315 s at a paused gateway, and the twin that had the purchase removed its file | A gateway with another's folder beside its own remembers for 90 minutes | `a_purchase_waits_for_a_twin_that_is_paused` |

The tester saw six retries of six pay again in each case. With the fixes none of three did, in one run each.

**Cost.** More purchases are remembered, within the same limit of 16,384. So more requests match several, and ask the judge about them. A later request with the same body may get an answer that was bought long before and never delivered.

**Limit.** A twin takes a purchase within 90 minutes of its last try, or 30 if no server had taken its order. A longer wait there still makes the retry pay again.

## A disk that hangs

**Found by** a tester of [the purchases' locks](bug-W22-refused-and-charged.md#a-testers-attack-on-the-locks), which had caused it. One gateway's disk hung for 315 s, and three retries that had come at once paid again. After 240 s none did.

**The cause.** A request lists the other gateways' folders before it is matched, and nothing renewed its purchase meanwhile.

**The fix.** The gateway knows when each request came that is not yet matched. It keeps a purchase while a request of its user waits that came before the purchase's time was up.

**Test.** gateway `a_purchase_waits_for_a_request_that_came_in_time_however_long_that_is_held_up`.

**Cost.** A purchase whose time ends during any such wait of its user's may get five more minutes.
