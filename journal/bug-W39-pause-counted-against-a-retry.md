# W39: a gateway's pause counted against a retry's five minutes

Fixed.

**How it showed.** Three clients with no key retried within 5 s. Their gateway was paused for 305 s, with the retries in its sockets, and each then paid again. After a pause of 240 s none did.

**Found by** a tester of the clients, on real processes.

**The cause.** Unfinished purchases aged by a clock that runs through a pause.

**The fix.** They age by a count of the seconds in which the gateway has run.

**Test.** gateway `a_purchase_waits_for_five_minutes_in_which_the_gateway_runs`.

**What it cost.** One timer a second. A starved gateway remembers for somewhat longer than five minutes.
