# B17: sixteen refused events stopped all later ones

**Found** by an independent test of the gateway. None of three later events was tried in 97 posts.

**Cause.** Each round took the oldest sixteen.

**Fix.** Each notice has its own time for the next try, and untried ones come first. Notices are kept for each URL, since gateways may now share a log.

**Cost.** A receiver that is down gets each event again, at last every five minutes, and not only sixteen.

**Test.** `events_that_a_webhook_refuses_hold_up_no_others`.
