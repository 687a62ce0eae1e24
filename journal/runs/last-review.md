# A trial and review of the last changes

A model that wrote none of them tried the changes from `832ed8cf` to `38ecdc72` on real processes, and read the changed tests up to `c7adc80e`. The findings are model-labelled. The wider pipeline and the fixes to the frontier, the lease and the ticker were not tried.

**What held.** A gateway was killed under 24 clients, and one copy of its logs was flipped, cut or deleted. All 576 retries paid once. With both copies deleted they paid twice. Revenue equalled the buyer's spending over 2,317 answers, and each of 371 flipped bits in a receipt was refused.

| Fault | State |
|---|---|
| An empty price file, at a SIGHUP, dropped the price to its default in silence | Fixed. The test of repricing had begun with an empty file, and now begins with the default price written out |
| Y3: `tollgate verify` accepts an altered `receipt.salt` | Open |
| Y4: a second `publish` reports success after the tokens have expired, since the rules test for a repeat first | Open |
| The message of `order_too_large` ends with advice on retrying, and that of a bad model suffix lists no good ones | Left |

## Tests that are looser than they were

None of these has been restored.

| Test | What it lost |
|---|---|
| The simulator's check of pace | It excuses a minute in runs with a crowd. X44 had been closed by that alone, with the judge unchanged, so it is listed as open again |
| Its check of soundness | Any open lie excuses a watcher that is short of stake, even one that locks none of it |
| The gateway's `freeloading` tests | Their fresh orders are now all streamed |
| The import's tests | They no longer assert `ProofTooLong` |

## A test that could wait for ever

`of_two_standbys_that_share_a_key` hung once. It named a standby by hand, with the key of a running server, and that server took the change back at its next look. The test now restarts the server with `--standby`. That change has had no independent review.

## Code that is gone

Trials of other designs for the feed, for sets of challenges and for a purchase were kept only on side branches, which have been lost. Their figures are in their entries. First versions of weights in blocks and of the fix for X45 were lost in the same way, and were written again.
