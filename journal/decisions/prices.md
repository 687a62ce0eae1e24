# Fees and tariffs that follow from a model's cost

Current.

## The problem

A fee was a credit for each millisecond of floor work, and the default tariff was the same for every model. For a `7b-shape` answer of 1,020 + 129 tokens the bond was
4,064 prices and the collateral 16,355. Nobody could afford to challenge, and a purchase of two tokens for 5 credits locked some 130,000 of a server's stake.
All figures here are computed, by `rules::Quote` or by hand from its formula.

## The rule

    fee = price of one replay + price of the server's time for its worst move, at its declared speed

The operator sets two rates. A model's replay price is the first rate times its floor work, which the manifest already has, so a new model needs no price of its own, and the
fixed cost of a move is in it however short the answer. A server's default tariff is twice that for each token: 2.08 replays for this answer.

## What is time worth?

The two rates together say how fast a machine the operator has in mind.

| A second of a server's time costs as much as replaying | Bond and collateral, in prices: *v* = 6,240 | *v* = 694 | *v* = 1 |
|---|--:|--:|--:|
| 5,600 s of floor work: a GPU | 8.2, 133 | 35, 240 | 20,700, 83,000 |
| **10 s: a few cores** | 4.8, 119 | 4.9, 119 | 42, 267 |

We first meant to price time as a GPU's. But that charges a GPU's rate for the time of a seller with one slow core, which makes it far too dear to challenge. The second row is the default.
It makes delay cheaper at low speeds, 24 prices an hour at *v* = 1, and since [the refund](refunds.md) no buyer waits for that.

An operator may still choose the first row. So an offer is listed only while its tariff pays for a replay and for a tenth of its server's time: a seller who is slow must be dear, and gateways pass it over.
This is checked when offers are read, since a server may lower its speed after it has posted one.

| Rejected | Why |
|---|---|
| Cap the bond at so many prices | A cheater sets its own price, and could then besiege itself for nothing |
| Refuse cheap claims, and not only cheap offers | The buyer has had the tokens by then. An unlisted sale harms nobody but its two parties |
| A charge for each answer in the tariff | The shortest purchase locks 129 prices at *v* = 64 without it, and 377 at *v* = 1 |

## Past the cap

No challenge is refused for its challenger's load. One that goes past the cap adds the price of the time that its own moves are given, to its bond and not to its fee:
an honest watcher in a flood gets it all back, and a false challenger does not.
