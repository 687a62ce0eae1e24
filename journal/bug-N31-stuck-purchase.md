# N31: a repeated request stays with a purchase that its server cannot claim (open)

**Found** by [a test that failed now and then](crowd-after-outage.md).

**Cause.** A refused claim leaves its order standing, so a like request with no key must be the same purchase, or it could pay twice. Each retry signs a new order, so the purchase never expires. If `provider.only` names one faulty server, it never ends.

**Not tried.** The gateway could sign nothing more after a rejected claim, wait for the expiry, and then begin anew.

**Test,** expected to fail: `a_repeated_request_gets_past_a_purchase_that_its_only_server_cannot_claim`.
