# B237: a closed stream whose server was cut off was paid whole twice

**Found by** an independent test of the fix for [B119](bug-B119-stream-withheld-after-a-closed-one.md), which caused it.

**How it showed.** The link to a server was cut in mid-stream. The client closed, and asked again with no key. The server never heard the permit to end, and claimed all 8,000 tokens beside the 8,000 of the new answer.
With only one server, the request got a 503, and its retry paid again once the link was back.

**Cause.** After two seconds with no claim, the request gave the old purchase up, though its order stood. No gateway can tell a dead server from one that is cut off.

| Option | Result |
|---|---|
| Wait for the claim or the expiry | That was B119 |
| Stream the old purchase from another server | That was B113: a permit that arrives late cuts the stream |
| Buy anew once the server has acknowledged the permit | Reasoned. It may have finished by then, and a dead server never does |
| **Use the old nonce up first** | Built |

**Fix.** The request *closes* the old purchase: it orders one token of it, from any server. The judge takes one claim for a nonce. If that is the short one, the request buys anew, and if it is the whole one, the request gets it.
An order that reaches the first server joins its run, and brings it the permit. A run that is unfinished and then stalls can be claimed only in part, so the request goes on. If no server is reached, the request fails and the purchase stays for its retry. Nothing is closed once the old orders have expired.

**Cost.** All of it falls on a request that repeats a closed stream with no claim. It waits for one more prompt and claim, or for ten seconds of silence from a run that has stalled. It pays for the prompt and one token, where a dead server's stream used to be free. The server that was cut off is not paid, as after any failover.
A closed stream that is not sent again can still be claimed whole, once, by a server that never heard.

**Since then** the gateway that sees the hang-up does the closing, at the delivered length: see [B298](bug-B298-a-closed-stream-paid-as-one-token.md), which has the tests.
