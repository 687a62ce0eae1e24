# B241 to B243: an election that never ends, and two gaps in voiding (open)

**Found by** an independent test of the fixes of [P15](bug-P15-vote-before-catching-up.md) and [N21](bug-N21-salvage-keeps-claims-without-tokens.md). The causes are by reading.

| Id | How it shows | Cause | Not yet tried |
|---|---|---|---|
| B241 | Two replicas lag past the kept log. All five restart, two on empty disks. The four voters take 500 ms to flush the log, and 40 ms for other files. In 50 s the judge began 174 snapshots and 83 terms, and never served. Before P15's fix it served in 20 s. One run each | The candidate campaigns again every half second, which drops the transfer in `catch_up.rs`. `keep_rivals_off` has one heartbeat in flight, which can wait for longer than the lease | Holding the campaign while a transfer gains. If that fails, P15's fix must be undone, since the early vote was safe |
| B242 | Lies wait for a stopped seat, and all five copies of their tokens are damaged. The watcher returns, gets no tokens, and reports past them. They became final in 3 runs of 7 | A read leaves a lost answer out as if it were pruned, and the leader hears of the loss only from its own scrub | Failing such a read until the answer is void, and telling the leader |
| B243 | A void keeps the price of an ordered audit that had passed. The user paid 10, and `/v1/usage` said 0 | `lost_tokens.rs` does not repay the pass, and the gateway takes every overturned answer's audit as free | Repaying it |

Seen once: `tollgate answer` says "The challenger won." of a voided game, and a keyed retry of a voided answer gets a 422 and not a 410.

Only read: a barred reader's moves get `Busy`, so it could forfeit if `operator wait` is cut short. A replica that returns with the tokens while a void is uncommitted may block a bare quorum.

**Tests.** None yet.
