# B99: a gateway's refusals waited for its disk

**Found by** an outside check of a market, which `630d404a` passes. It pauses the only server under a purchase, and meanwhile sends 3,200 bad requests in turn. The purchase then got a 503.

**Cause.** Before it parsed a body, the gateway looked in every peer's folder for a purchase of an earlier release. Each `up --port 0` leaves a folder in the account's cache, and that cache had some 590 entries.

| 3,200 refusals, one run each on a busy machine | An empty cache | 200 peers' folders |
|---|--:|--:|
| `630d404a` | 2.3 s | 2.1 s |
| Before the fix | 2.4 s | 12.8 s |
| After it | 2.3 s | 2.9 s |

**Fix.** It looks after the parse. An SDK's retry still looks first, since it must be [noted under its own call](bug-B15-retry-after-a-faulty-keys-file.md) even if it goes no further. Every body is still noted before the parse, as [B67](bug-B67-abandoned-answer-kept.md) needs.

**Wrong guesses.** I suspected the server's memory budget, the gateway's checks on idle servers, and then a write. There was no write.
The check failed once more after the fix, beside other scripts at a load of about 200, and that run was not traced. Run in turn with the other two builds, only the one before the fix failed.

**Cost.** None.

**Test.** `a_bad_request_is_refused_without_a_look_at_the_peers_folders`.
