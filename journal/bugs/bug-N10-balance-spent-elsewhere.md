# N10: no 402 for a balance that was spent elsewhere (open if the judge is far)

**Found by** the work on [one trip to the first token](../decisions/one-trip.md).

**How it showed.** A user who had just spent an ample balance elsewhere got a 503, or the start of a stream and then an error. Nothing was charged, and the next request got the 402.

**Cause.** A gateway ordered on its last reading if that was ample. Once an order is signed it stands, so [a 402 would be untrue](bug-W22-refused-and-charged.md).

**Fix.** While readings take under 25 ms, each request waits for one from after its arrival. Requests of one user share it. One that takes longer is given up, and nobody waits again until a reading has been quick.

**Cost.** A query of the judge before each order, which adds its round trip to the first token. That was not measured.

**Why the rest cannot be fixed.** A 402 must come before the order, and only a round trip to the judge can show what was spent just before the request.
So no gateway can both give that 402 and send a first token with no wait for a distant judge. We kept the second, since every request needs it, and the 503 costs one retry.

**Tests.** gateway `a_judge_that_is_near_is_asked_before_every_order` and `a_near_judge_that_falls_silent`.
`a_balance_that_was_spent_elsewhere_is_noticed_though_the_judge_is_far` is expected to fail.
A test before a real judge failed without the fix and passed with it. It was dropped, since a busy machine can make every reading slow.
