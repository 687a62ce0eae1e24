# X8: a seat buys delay below its price

Open. No fix has been tried.

**How it showed.** Promise 43 says that delay is paid for, at a credit for each millisecond that a challenge adds to a server's deadlines. An accomplice in a seat challenges all its server's answers, and loses one seat bond.
On `tiny` that is 41,500 credits for up to two hours. A challenger [past its own cap](declared-speed.md#a-challenge-past-the-cap) also pays less than the time is worth. No verdict changes; lies fall later.

**Cause.** A seat's games pay no fees, so that stalled lies cannot drain an honest auditor. Its bond does not grow with the games that it opens.

**To try.** A seat's bond could be at least the price of a horizon. On `tiny` that is 170 times as much, which few honest watchers may have.

**Test.** rules `delay_costs_a_seat_what_it_costs_any_other_challenger` is expected to fail.

**Why no small fix was found.** The time is given when a game starts. The judge cannot then tell an honest seat that has caught 20,000 lies from an accomplice that has challenged 20,000 right answers, and can later take only what is locked.
So a price for each game must be locked in both cases, which lets stalled lies drain an honest seat again. To charge the server would let a dishonest seat rob an honest one. That leaves the larger bond.
