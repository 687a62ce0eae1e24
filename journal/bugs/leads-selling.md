# Leads about selling

Independent tests under load, and of a newcomer's first steps, left these. They had only been read.

| Lead | Outcome | Shown by |
|---|---|---|
| A gateway works out its default limit on prices only at its start | True, and fixed. It reads the terms with the offers, which is one more query in two seconds | gateway `the_default_limit_on_prices_follows_the_operators_terms` |
| A request that joins a sale gets the first one's log-probabilities | Reproduced, and fixed. An honest server was rated as failed. The gateway now drops those that it did not ask for, and gives null if they have too few rivals | gateway `a_retry_that_joins_a_sale_with_other_log_probabilities` |
| It also gets the first one's stop strings | No longer so | `OpenSale::serves` compares their seals |
| `quote`'s bounds are wrong for a judge with other clocks | True, and fixed. It takes those settings. It still assumes the default terms | tollgate `the_bound_on_a_verdict_goes_by_each_of_the_judges_clocks` |
| The end of an old price's minute was not tried | A gateway that is declined then [takes the new price](bug-B120-to-B125-prices-and-waits.md) | server `a_replaced_tariff_is_good_for_a_while`; gateway `a_request_that_is_declined_for_an_old_price` |
| The first request after `stake --all` gets a 503 | That is [N10](bug-N10-balance-spent-elsewhere.md) | |
| The example server asks half the default price; no metric shows a model with no server | Both had been fixed | `deploy/server.toml`; `tollgate_unserved_models` |
| A paused server counts its expired runs against their users | No longer so | `Sale::claim` books them as its own losses |
| `tollgate_pending_answers` stayed at 1 after the answer was paid | Not a bug, by reading. A party reads its account after a monitor has looked, or else every five minutes. So the first look after a while shows an old reading | `party/src/account.rs` |
| The driver retries for ever, so a lasting refusal looks like a hang | It names what each overdue purchase was last told | [B191](bug-B191-real-market.md) |
| One saturated server fills the 1,000 places of a share of users | Those are the driver's own, and it names one server for each purchase. A gateway has [over 10,000](bug-N8-ten-thousand-streams.md) | `testing/load/src/share/gateway.rs` |
| A batch of 256 once had 3 served, on starved cores | Reproduced | [B190](bug-B190-lane-that-slows-down.md) |
| Streams once had [gaps of 5 to 7 s](../runs/selling-roofline.md) | Not traced | |
