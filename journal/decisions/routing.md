# Choosing a server, when anyone can post an offer

Current.

## The problem

The gateway ranked offers by price, load and record, and tried the best eight. Outside trials found that this rewards attackers.
An offer outlived its process and its stake, so free, silent ones filled all eight places. Blame was worked out from the place of the
seller in the list, so a retry that the judge answered blamed every server above it. And the lowest price took every purchase.

Both columns were measured with the shipped roles as processes, on `tiny`, one run each. The machine was very busy, so times are rough.

| | Before (`81b9cd0`) | After |
|---|---|---|
| 16 free, silent offers beside an honest server, with their stake taken out; 120 purchases in 30 s | All failed, after 45 s | None failed; slowest 0.25 s |
| The same, each with as much stake as the honest server | All failed | None failed; slowest 0.18 s |
| The same, answering probes and sitting on orders | | None failed; 16 waited 10 s |
| 200 of those | | None failed; 46 waited 10 s |
| Two caught cheaters beside two honest servers, which are down for a second; 600 purchases | Cheaters got 21 | Cheaters got none; 7 failed in that second |
| A new, cheap cheater that is silent in games, beside three honest servers; 600 purchases in 30 s | It got all | It got 7 |
| 400 equal servers in one process; 1,950 purchases | 2 sold, one of them 1,943 | 395 sold, none over 13 |
| An offer at `unix:PATH` | Dialled | Not dialled |

The trials' own figures were 64 of 120, 6.4% and 18 of 400. They bought at other rates, and load was all that spread purchases.

## At the judge

An offer is listed while its server is bonded and until it expires, an hour after it was posted. Both are comparisons made by the query, so no entry
sweeps anything. A lapsed offer costs a page one unit, of 2,048. A server posts its offer again at a point between a third and two thirds of
the hour that its key fixes. By arithmetic, 4,000 servers then send 2.3 acts and 4.6 queries a second.

Expiry only clears the list. A lifetime short enough to show that a server is alive would be a heartbeat in the log, and would
still not show that *this* gateway can reach it.

What "recent sales" are took three tries, all reasoned:

| | Why not |
|---|---|
| All pending answers | With a window of a week, an old server's honest past hides today's lies |
| The last minutes | A silent cheater's games stay open for hours. It would only have to wait |
| A bit for each of the last 64 answers | A fast seller pushes lies out before a watcher gets to them, and each answer's row would need its ordinal |
| **Two spans, each of at least 64 sales and a minute** | An answer's number tells its span, so the count is constant work and 40 bytes an account |

## At the gateway

**A lottery by stake.** Keys cost next to nothing, so any rule that gives a key a share gives an attacker the market. A server's weight is its stake,
halved for each eighth of `--max-price` that it asks, and lowered by its orders in flight. A price measured against the cheapest or the median offer was
the first idea. With few servers an attacker sets that measure, and a free offer then takes everything again.

**Doubts reorder, and do not weigh.** Scaling a weight by the unchallenged part of a server's sales was the plain reading of the goal. But stake beyond the collateral is
not at risk, so a rich cheater would outweigh any factor. Each purchase instead draws one number, and a server whose doubt is above it goes behind
the others. One number serves for all servers: with a draw for each, one of 100 doubted keys would get through 96% of the time. Doubt stops at 31/32.
To hold a rival there, an attacker must lose a bond on nearly every sale that the rival makes, and the rival gets half of each.

**Newcomers share a record.** A fresh key escapes any back-off of its own. So the part of the latest trials of unproven servers that failed is a doubt about
all of them. A newcomer holds one order at a time, and only a purchase's first order goes to one while a proven server is to be had. In the unit test, 1,000 rich keys that
answer only probes delay under 5% of 4,000 purchases and fail none. The 46 above are mostly the first ten seconds, before any trial had ended.

**Each order is drawn when it is needed**, and the buyer reports what that one server did. That replaced the list, and the blame by position.

**A probe is an order that has expired.** It needs no new call, and shows that the endpoint sells that key's model at that tariff, which a health check would not.
Only new offers and servers that have failed are probed, so an idle market is silent.

**One overturned answer shuns a key for good.** A timeout counts, since a cheater chooses how it loses. A ratio to paid answers was considered, but a server can buy from itself.
Forgiveness would be worth little: an honest server that was cut off takes a new key, as a cheater does.

Going through the design again as the attacker found three holes before it shipped. A server could stream wrong tokens and then say "busy", which carried no blame.
It could change its endpoint while it sat on an order, so that the failure counted as that of a server known to be away. And keys that had each sold once could
say "busy" for ever, and use up a purchase's eight orders. Each has a test.

## What is left

- A rich attacker gets the share that its stake buys until its first lies are challenged, and again with each new key. Each lie that is found costs it the collateral.
- A cheater can dilute its challenged part by buying right answers from itself. Counting only this gateway's purchases would stop that, at the cost of following the feed.
- When every other server is busy, a purchase goes to one that is under challenge. Refusing would let false challenges stop a market.
- A gateway forgets its reputations at a restart. A draw looks at every offer, under one lock.
