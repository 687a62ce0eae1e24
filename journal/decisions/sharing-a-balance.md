# Calls that share a balance

Current. The holds have moved into the books: see [books-in-postgresql](books-in-postgresql.md).

## The problem

Each call compared its own cost with the whole balance. Of 40 calls at once on a balance for five, five were served and none got a 402: all had been ordered, and a request that has ordered cannot say that nothing was.
A chat with no `max_tokens` took its whole limit at the server, so a small balance served one at a time. A key with a limit refused such a chat outright.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Call a server's "unfunded" a 402 | The order stands, and is paid if credits come. [That was a bug](../bugs/bug-W22-refused-and-charged.md) |
| Give each call an equal share as its limit | A long answer is cut although the short ones beside it leave nearly all |
| Order 512 tokens, and sign a longer order as the output grows | The server keeps the short order, and may claim it. Every long answer could be cut at the server's choice |
| **Hold credits 128 tokens ahead, and sign a shorter order only when they run out** | |

The gateway keeps a ledger for each user (`openai/budget.rs`). A request waits in line while others hold what it needs. Only a reading of the balance from after its arrival can refuse it, since an older one may count a claim twice.
Those behind it share that reading.

If newcomers could take every free credit, each answer in a crowd would end at 128 tokens. So a call starts only if all under way can reach 512, or if it is alone.
At first it held only its 128. On `tiny`, three fast runs then overshot their shorter orders and took the credits of five slow ones, which got a 503. Each now holds 384 from the start.

A server kept only the longest shorter order, so a limit that is signed ahead would have hidden a later stop string. It now keeps two.

## What it costs

- An answer can end in `length` while another call holds credits that it will not use. A retry with its key then gets a 422 if the balance could pay for it again.
- A server that is over 128 tokens ahead of what the gateway has read can overdraw the ledger. With two servers, one claim can then fail. On `tiny`, 2 of 240 endless chats that ran a balance dry still got a 503.
- A key's limit does not grow with the output, since nothing but the order enforces it. A call reserves its whole default limit, or all that the key has left, and others wait.
- Two gateways with one user do not share a ledger, so their race still ends in a 503.
