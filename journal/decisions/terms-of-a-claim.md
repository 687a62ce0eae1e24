# An answer keeps the terms of its claim

Current. The problem is [F44](../bugs/bug-F44-answers-under-new-terms.md). Only the chosen options were built, and the sizes are counted from the types.

## Where the terms are kept

| Option | Cost |
|---|---|
| The price of a replay in each answer's row | 8 bytes a row, and it misses the burn, the fee for time, the bond and the audit's share and wait |
| All the terms in each row | 65 bytes on each of hundreds of millions of rows, and on each dispute's copy |
| A version in each row, and a table of versions | 8 bytes a row, a migration of every row, and a read that can miss in the middle of a payout |
| **A list of replaced terms in the head, by answer number** | Nothing in any row. 81 bytes for each amendment that a kept answer may need, and a binary search that is empty in a market with no amendment |

Answers are numbered in log order, so the number tells the terms. Each amendment drops up to two entries that nothing needs.

## What bounds an audit's price

| Option | What is wrong with it |
|---|---|
| A raise reaches ordered audits only after a notice | An order for a long answer lives for hours, so the notice would have to be a day |
| The bound follows from the order's tariff | A gateway would have to hold for the bound, which on a small model is many times the price. It stays as the rule for an order that states no price |
| The order states a price, and the lower of that and the terms' is paid | A buyer states 0, and buries the seats in free audits |
| The same, but a lower price is refused | Every run that is under way at a raise is lost |
| **The same, but any price of the last ten minutes is honoured** | Chosen. A run that lasts longer through a raise is refused as expired, which costs its buyer no trust |
