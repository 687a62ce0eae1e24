# Paying less for a prefix that repeats

Current.

**The problem.** An agent's prompt is 86% repeated. A server kept prefixes, but the gateway drew a server for each turn, so twelve turns changed server six times. A prompt of 1,223 tokens that was cached took 0.18 s in place of 3.3, and cost the same 4,902 credits.

**The result.** In twelve turns on four servers of `tiny`, a conversation kept to one server. Of its 12,009 prompt tokens 10,505 were cached, which is 87%, and it cost 2,641 credits in place of 12,093. Later conversations with the same system prompt, on that server, had 92% cached. On `smollm2`, in one run, 9,789 of 11,159 were cached, which is 88%, and the bill was 9,862 credits, or 22% of the undiscounted price.

## The price

Nobody can check what a server had cached, and nobody needs to, since stating it only lowers the price. So a claim may carry a length and a discount, and the judge takes that off. Collateral, fees and audits stay on the whole replay: a watcher has no such cache. The rules already took claims at any lower price, from servers that accept the rest of a balance.

| Where the discount is | Gain | Why not |
|---|---|---|
| A third price in the `Tariff` | The buyer signs it | It binds nobody, since a server can state a length of 0. Every order, permit and stored header would change. And a tenth of a price of 1 or 4 is no whole number |
| In the offer alone, read by the judge at the claim | A byte less in each claim | A server that is draining has withdrawn its offer by then |
| **A percentage in the offer, and again in the claim** | Each has its old bytes if there is no discount, so no row, archive or log is converted | The offer's is only an advertisement |

The receipt has the price alone, and its form is in users' saved files. I first meant to work the cached length out from that price. Rounding makes it ambiguous, and so does a short balance. So the server states it just before the receipt, and the gateway shows it only if the signed price bears it out. The answer's row keeps it for retries.

Prefixes of under 64 tokens are not billed as cached. They save next to nothing, and short prompts then keep one price and spread over the servers as before.

A server of `tiny` kept no prefixes, since they save it no time, so my first run of the twelve turns had 0 of 12,009 tokens cached. It now keeps 64 MiB, or its offer would name a discount that it never gives.

## The server

| Option | Gain | Why not |
|---|---|---|
| Seed the draw with the conversation | Three lines | The weights change with load and with each offer, and any change moves most conversations |
| Remember which server has each block of tokens | Finds the longest prefix, such as a system prompt that many conversations share | Each gateway knows only its own orders, and forgets them at a restart |
| **Rendezvous hashing, weighted by stake and price** | Every gateway agrees, with no memory. Shares stay what they were | Conversations that share only a system prompt warm each server once |

These were weighed by reasoning. A conversation is its `prompt_cache_key`, or else its messages up to the user's first, or a text's first 64 tokens. It is hashed with the user's secret: with the cache's salt, which servers see, one could search for a key that ranks first.

A bound on each server's load alone would spill conversations that merely collide, and each spill pays ten times. So there are two bounds: four orders of one conversation at a server, and twice the server's share of all orders once it has 16. With 200 orders of one key in flight, each of four servers gets between 35 and 65.

**Tests.** `twelve_turns_on_four_servers_keep_to_one_and_cost_under_a_third`, `a_cached_prefix_lowers_only_the_price`, `conversations_spread_by_stake_and_each_keeps_its_server_at_any_gateway_until_that_goes` and `a_busy_conversation_spreads_out_and_one_whose_server_is_full_goes_to_its_next`. A quarter of the simulator's sales are billed as cached, and it checks their prices.

**After a crash a conversation moved twice,** until [its second order could take a chance](../bugs/bug-small-faults-of-the-gateway.md#others).
