# What a buyer can make a server risk

Current.

## The problem

A server took any tariff at or above its own, which looked like a gift. But collateral is 100 times the price, so the buyer chose it. And a server learnt that a nonce
was spent only from its claim, after the run. Measured on a local cluster with `tiny`, one run each:

| | Before (`81b9cd0`) | After |
|---|---|---|
| A spent nonce at a tariff that reserves the whole stake, for 30 s | 360,404 free tokens; 1 of 147 honest purchases served | No token; 117 of 117 served |
| The same at the server's own tariff | 352,213 free tokens | No token |
| One token bought at 1% of the server's stake, and challenged while the server is down | 10 billion credits became 505 billion | The order is declined |

## The choices

**The tariff must equal the offer's.** The judge could instead cap the collateral by the offer. But an offer can change between an order and its claim, and a server could
lower it to risk nothing. An order at a stale price is declined with the right one.

**The server asks the judge about every nonce, before it sets stake aside.** All of these were reasoned:

| | Why not |
|---|---|
| Remember the nonces that it has sold | A nonce can be spent at another server |
| Ask only about users with an unpaid run | A user's whole trust, 64 contexts, can be ordered at once |
| Ask only about long orders | Saves the query where it costs most, but leaves a second rule to get wrong |
| **Always ask** | One more linearizable read for each purchase |

Side by side on a busy machine, a purchase's median went from 15 and 17 ms to 19 and 21. That is all of the change since `81b9cd0`, and a debug build against a
release one, so it only bounds this read's cost.

The queries of funded orders have places of their own, and a spent nonce counts as 512 unpaid tokens, so nobody fills those places for nothing.

## Every field of an order

| Field | What a buyer could do with it | Now |
|---|---|---|
| `tariff` | Choose the collateral | Declined |
| `nonce` | Reuse it; or send two tasks under it at once | Declined |
| `expires_at` | Leave just the time for a run alone, and then crowd the server | It must cover a run four times as slow as the floor. No token is sent after it |
| The signer | Have no account, at a server that asks nothing | Declined |
| The signer's balance | Stake it during the run, and take it back for the next | The run counts 16 times against the user's trust |
| `max_tokens`, `stop` | Reserve a long answer's collateral and buy a short one | Held only while the run lasts, and the balance must cover the long one |
| The prompt's length | Buy answers so short that the challengers' costs, and not the price, make up the collateral | **Open**, see below |

## What is left

One nonce or one balance can still be shown to many servers at the same moment. Only an escrow before the run would stop that, and it would double a purchase's
entries in the log. Each server's loss stays within one user's trust.

A paid answer locks its collateral for the whole window, and that includes four times a game's fees. For one token of `tiny` those add 80 credits to 500. For a large model at
the default tariff they dwarf the price, so a few cheap purchases lock a stake up. A cap for each user would be halved away by more keys. The cure is a price for each answer, or
fees in proportion to prices. Until then a seller must set its tariff by its collateral.

Since then, [tariffs follow from the model's cost](prices.md), which closes this.
