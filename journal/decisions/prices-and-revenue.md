# Prices that change, revenue, and why a key still sells one model

Current.

These options were reasoned, and only the chosen ones built.

## Prices

A server takes only the exact tariff, and gateways read offers every 2 to 16 s. A plain switch would fail every order in between, and gateways would count that against the server.
So the new tariff is good from the moment that it is sent to the judge, and the old one for a minute after. A file that cannot be read, or a price that the judge refuses, changes nothing.
At a start, a bad file stops the sales and not the defence.

## Revenue

| Option | Verdict |
|---|---|
| A sum in the judge's row for each account | Gross and exact, but an upgraded market would start it at zero, or scan every answer |
| A sum on the server's disk | Lost with the disk, which a server must survive |
| **What the key holds, less what it was issued** | Chosen. It needs no state and covers all history. It is net: audits, losses and the key's own purchases come off |

A counter of the receipts' prices gives the gross rate.

## Several models with one key: not built

The judge keeps one offer and one confinement for each key, and gateways, the archive and the upgrade all read them so. That much is only work.

The harder part is that a key has one clock. A move on a small model gets that model's `stretch`, while the threads may be held by a batch of a large one, and the argument for deadlines needs all of a key's moves made in one order.
So it takes either one scheduler over all models, with the longest stretch in every deadline, or threads set aside for each model and the slowest one's speed declared. Until then each model needs its own key and process.
