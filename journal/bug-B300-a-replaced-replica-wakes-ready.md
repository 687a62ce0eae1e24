# B300: a replaced replica can say that it is ready just after it wakes (open)

**Found by** a fault test that failed once in CI, and a review of [the change to its wait](twentieth-check.md#the-tests).

**How it showed.** A replica was paused, replaced and resumed. It had logged its stall, no peer had yet turned it away, and `/readyz` gave 200.

**Cause.** By reading, readiness heeds a peer's refusal, but not the guard against stalls.

**Fix.** None was tried. Readiness could wait until its place is confirmed.

**Test.** None. The moment lasts one round trip to a peer.
