# What is shown is what was billed

Current.

## Usage

A `json_object` request cost 215 credits, and its `usage` times the prices came to 22. Steering is billed as prompt tokens, and was not counted. Each API had its own code for `usage`, and `reasoning_tokens` was a constant 0.

| Option | Gain | Why not |
|---|---|---|
| Only add `usage.cost` | `prompt_tokens` stays the prompt's length | Proxies that multiply tokens by prices would still undercount |
| Only count the steering | No new field | Servers have different prices, audits cost more, and a user's last credits buy under the tariff |
| **Both, with `steering_tokens` beside them** | Either way of metering is right | Chosen. A client that tracks its context by `prompt_tokens` overcounts by at most 512 |

One function now makes `usage` for every API. All its members are counts, so several choices are added up member by member.

## `provider`

`quantizations`, `sort` and `order` were accepted and ignored. With `"sort": "price"`, 7 of 30 requests went to a server at three times the price.

`order` and a sort by price now rank the servers of the best standing. They do not override standing, or a server that asks nothing and never answers would get every such request. The gateway keeps no latencies, so other sorts are refused. A manifest does not state its model's precision, so `quantizations` is accepted only if it allows all that exist.

## Names of API keys

A space after a key's name made a new account, and a key that was limited to 60 credits spent 120.

| Option | Why not |
|---|---|
| Trim names | The books may have spending under `"ci "`, so the upgrade itself would renew a limit. Retries belong to a name too |
| Accept a name whose odd character is written as an escape | Python writes a no-break space so by itself |
| **Refuse, unless the entry says `exact_name`** | Chosen |

Letters of different scripts that look alike are not caught. Names that mix scripts on purpose would be refused with them.
