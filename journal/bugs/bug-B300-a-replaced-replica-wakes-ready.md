# B300: a replaced replica can say that it is ready just after it wakes

**Found by** a fault test that failed once in CI, and a review of [the change to its wait](../runs/twentieth-check.md#the-tests).

**How it showed.** A replica was paused, replaced and resumed. It had logged its stall, no peer had yet turned it away, and `/readyz` gave 200.

**Cause.** By reading, readiness heeds a peer's refusal, but not the guard against stalls.

**Fixed.** A replica that has stalled is not ready until its place is confirmed.

**Test.** judge `a_replica_that_has_been_frozen_is_not_ready_until_a_peer_has_confirmed_its_place`.
