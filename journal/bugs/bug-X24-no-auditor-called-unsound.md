# X24: a server that saw no auditor was said to have made an unsound claim

Fixed.

**How it showed.** By reading. If a model's last seat went between the gateway's look and the server's, the server declined the order as malformed.
The gateway replied 503 `rejected`, "the server's claim is unsound", though there was no claim.
A run with random faults had seven such codes. Their messages were not kept, so it is not known whether this was their cause.

**Found by** a tester of the clients.

**The fix.** The gateway knows that decline, and replies 503 `unserved` with the server's words. It is not `no_auditor`, which promises that nothing was ordered.

**Test.** gateway `a_server_that_sees_no_auditor_is_not_said_to_have_made_an_unsound_claim` fails without it.

**What it cost.** Nothing. No format has changed. The gateway still rests that server as after any failed order.
