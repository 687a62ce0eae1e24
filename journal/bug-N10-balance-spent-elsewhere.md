# N10: no 402 for a balance that was spent elsewhere (open)

**Found by** the work on [one trip to the first token](one-trip.md).

**How it shows.** A user who has just spent an ample balance elsewhere gets a 503, or the start of a stream and then an error. Nothing is charged, and the next request gets the 402.

**Cause.** A gateway orders on its last reading if that was ample. Once an order is signed it stands, so [a 402 would be untrue](bug-W22-refused-and-charged.md).

**Why it stays.** No fix was built. A reading before every order would add a round trip to the judge to each first token, and the balance could still go just after it.

**Test.** gateway `a_user_who_has_spent_an_ample_balance_elsewhere_gets_a_402`, which is expected to fail.
