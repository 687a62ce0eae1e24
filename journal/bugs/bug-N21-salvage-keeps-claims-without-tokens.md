# N21: a salvage kept claims whose tokens were gone

**Found by** going through what the journal admits: [payloads' durability](../decisions/payload-durability.md).

**How it showed.** Four disks are lost while the fifth is refilling. After the salvage an answer was pending, and no replica had its tokens. It would have become final unchecked. With a game or an audit open, an honest party would have timed out.

**Cause.** A snapshot brings rows and no payloads. No copy of those tokens is left, so they cannot be saved. But the loss was only counted in `payloads_lost`, and the rules never heard of it.

**Fix.** The leader asks every replica once more, and logs `Void` for each such answer that is pending. The rules overturn it by `loss`. The price, the collateral and the bonds in play go back, and its audit ends. The server's record is not marked. The same covers a backup that lacks tokens, and damage to every copy.

**Rejected.** A transaction of the operator's. The rules cannot check that tokens are gone, so it could take any pending payment from an honest server, and windows would close while it waited for the refill. Followers can check: one that has applied the claim and has its tokens refuses the entry, unless that is committed.

**Cost.** A fourth reason for a verdict, and a new command in the log. The server is not paid for its work. Fees that were burned stay so, and the server pays for an audit that was passed, [since B243](bug-B243-what-a-void-cost.md). An answer whose window closes before the leader's sweep or [any reader](bug-B242-a-watcher-reported-past-lost-tokens.md) has reached it is final. A mirror takes the replicas' word for the loss, as it does for the tokens.

**Tests.** judge `a_salvage_from_a_disk_that_was_refilling_leaves_no_answer_pending_without_its_tokens` was expected to fail, and passes. judge `a_follower_lets_no_leader_void_an_answer_whose_tokens_it_has`, and rules `lost_tokens`.
