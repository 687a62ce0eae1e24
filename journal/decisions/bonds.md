# Bonds, and what each attack costs

Current in outline. The reward is replaced by [refunds](refunds.md), and the fee by [prices](prices.md).

## The problem

Every way of wasting someone's time must cost more than it gains, even when the two sides of a game
are one person, and an honest party must never be priced out in mid-game. All of this is reasoned
and then tested (`crates/rules/tests/rules/money.rs`); nothing here is a measurement.

[refunds.md](refunds.md) has since replaced the winning path by one finder, and [prices.md](prices.md) the fee.

## The amounts

They all follow from one number, the **fee**: the worst dissection's work for this answer, in
milliseconds, times a rate. So they scale with the model and the lengths by themselves.

| | Amount | If its owner loses |
|---|---|---|
| Fee | burned by a challenge, and by each pick that demands a new dissection | gone either way |
| Reserve | fee x round bound, set aside by the challenge | what is unspent comes back |
| Bond | a base + the reserve | half burned, half to the server |
| Collateral | 100 x price + 4 x the reserve | half burned, half to the winning path |

A flat bond was the first idea. It is either too dear for a one-line answer or too cheap for a
thousand tokens of a 7B model. A collateral that is only a multiple of the price was the second: a
server could sell wrong answers for nothing, and every honest challenger would then be out of pocket.

## Attacks

| Attack | What it gets | What it costs |
|---|---|---|
| A wrong answer | the price, if nobody checks it | over 100 prices if anyone does |
| Challenging one's own wrong answer first | the watchers' reward | half the collateral and the refund, regardless |
| Besieging one's own answer for time | one millisecond of deadline | at least one fee unit, burned |
| A false challenge | a few replays of the server's time | the bond and the fees |
| Stalling | one allowance, then a window and the owed work for each round | nothing more; it is bounded |
| Joining a game that is being won | an equal share of the reward | a fee; and it is a real challenge |

## Changes to the first design

**Leaders are repaid first.** Splitting the reward equally made the watcher who demanded each
dissection, and so paid each fee, worse off than those who followed it. Everyone would have waited for
someone else. The reward now first repays the fees on the winning path.

**A challenger's winnings go to its stake**, where its fees came from. Paid to its balance, they left a
watcher a little less able to challenge after every win ([bugs.md](../bugs/bugs.md)).

**Acts name totals, not amounts.** "Stake 100" needs a nonce to be safe to retry, and a nonce forces a
party's batches into single file. "Make my lifetime stake 700" can be repeated and reordered freely.
The price is that two top-ups which race each other merge into the larger.

**A purchase, not an order, is paid once.** If a gateway gives up on one server and orders from
another, the first can still claim. The judge therefore accepts one claim for each user and nonce. The
first 8 bytes of an answer's id are a hash of those two, so the index that finds an answer by id
enforces this as well, with no second row for each claim.

**Stake cannot be withdrawn below the minimum while any is locked.** Otherwise one minimum stake could
be passed from key to key, each keeping a small lock and with it a guaranteed share of the judge.

**The judge checks the stop rule at purchase.** An output that is cut short or runs past a stop token
would lose a game anyway, but it costs the judge a comparison for each token to refuse it outright.
