# N31: a repeated request stays with a purchase that its server cannot claim

**Found** by [a test that failed now and then](crowd-after-outage.md).

**Cause.** A refused claim leaves its order standing, so a like request with no key must be the same purchase, or it could pay twice. Each retry signs a new order, so the purchase never expires. If `provider.only` names one faulty server, it never ends.

**Fix.** Once a retry that names its servers has been rejected too, the gateway signs nothing more for that purchase. Further retries only ask the judge. When the log of purchases shows that the orders have expired, the next one buys anew.

**Rejected.** To buy anew at once, as the old test asked, would let the server claim both orders.

**Cost.** After two rejections such a request fails for a minute or more, even if its server has recovered.

**Test.** `a_repeated_request_gets_past_a_purchase_that_its_only_server_cannot_claim`.
