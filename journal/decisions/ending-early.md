# Ending a run early

Current in outline. Its waits and second orders are replaced by [B8](../bugs/bug-B8-stall-at-a-stop-string.md) and [B72](../bugs/bug-B72-stopped-short-and-paid.md).

The waits and second orders below have since given way to [a permit that comes with the order](../bugs/bug-B8-stall-at-a-stop-string.md).

## The problem

The judge knows stop tokens and a length limit, and nothing of text or of readers. A stop string of several tokens was found
by the gateway after the fact, so the run went on to `max_tokens` and all of it was billed: an outside trial paid 10,180
credits for text worth 250. A client that hung up after five events paid for 1,500 tokens.

The cure in outline: the gateway signs the order again with a lower `max_tokens`. Only the stop rule reads that field, so the
shorter run is a prefix of the longer one, and no model's root changes. Three questions were left. None of the designs that lost
was built. Each was dropped on paper, for the reason given.

## What is the shorter order's id?

Tokens are streamed under an id before anyone knows where the run will end, so both orders need the same one.

| Option | What becomes of it |
|---|---|
| Leave `max_tokens` out of the id (the first plan) | Every stored id is of the old formula. A keyed retry, an outbox claim and a file of signed tokens would each have to try two ids for ever. A key reused with a higher limit would also get the same id |
| The claim carries the order and a second signed note | A third signature in one check, which the 1 ms does not allow |
| **The order says how much it was shortened by, and the id uses the sum** | Chosen. No id changes |

`shortened_by` is a difference, and not the first limit, on purpose. With a field for the first limit a user could state a *lower* one,
have 50 tokens signed under the id of a five-token order, get that order claimed after a restart, and prove an overrun.

The last byte of an order (`audit`) and of an answer's row (`is_late`) each became a byte of flags. So every order, claim, receipt
and row of `4071d756` has the same bytes and the same meaning, and nothing is migrated.

## Who pays for tokens past the end?

The first plan had an honest server claim any shorter order within 64 tokens of what it had streamed. It has two faults.

- A user gets 64 tokens for nothing with every order: ask for 65, read 64, and sign for 1. Most short answers would cost one token.
- It races. `tiny` makes a whole answer between two reports, and claims it before any shorter order can arrive. A real model does
  the same when a stop string comes just before its end. The bill would depend on the network.

**Chosen: a server never makes a token that it does not claim.** The order travels with its stop strings, unsigned. The server matches
them against the spellings that are in the weights already, and waits at the token that completes one. The gateway sees the same text, and signs for
exactly that many tokens. After a hang-up the gateway signs for what it has. If the server is further on, it stops, sends the rest, and
the gateway signs again. That takes at most two trips, and no cache is ever cut back or hashed twice.

It costs one round trip to the server for an answer that ends at a stop string. A hostile user can make a run hold its memory for two waits
of 5 s. The server's match is only a hint: it misses a stop string that names a control token, or that lies in a token of over 31 bytes.
The gateway then shortens as for a hang-up, and the tokens in flight are billed.

A server can ignore all this, and claim the longer order. The gateway rates it as failed if it sends over 64 tokens past a stop string, or
past the first 2 s after a hang-up.

At first that held for a stop string that the server cannot see, too. On `tiny`, one user's `"stop": "\ufffd"` then had the honest server rated as failed, and sent
the gateway's next order to a cheater, 8 times of 8. The gateway now looks at the output as a server does, and treats a stop that is not visible there as a hang-up.

## The trap

My first guess was that a server which never claims less than it has signed needs no change to the rule on equivocation. That is wrong, since
servers forget. One signs 50 tokens and restarts. Its user sends the order again, shortened to 1, and the server claims it. The other 49
now run past the claim, under the server's signature, and would take its collateral.

So tokens past the end are no evidence against a claim that ended at a shortened limit. Tokens that differ before the end still are, and so
are tokens past the end of any other claim. The simulator's kind `shortened` has such users, and `shortening-takes-collateral.patch` plants the old rule, which the second run catches.

## A cut answer is not a whole one

A retry has the same id as the answer that was cut short. The buyer gives a claimed output to a request only if it reaches that request's
limit, ends in a stop token, or holds one of that request's stop strings. Otherwise the purchase is spent: a keyed request gets 422, and one with no key
buys anew. `cut-answer-passes-for-whole.patch` plants the lack of that check.

Only a stream that has delivered tokens and has no `Idempotency-Key` is shortened at a hang-up, since everything else may be retried.
A stream counts as delivered once its response's body is read. At first its first event was enough. But a response with several choices waits for all
of theirs, so when one choice failed the others were cut short and paid for, with their prompts, and the retry bought them again.
