# Telling an SDK's retry from its next call

Replaced by [keyless-retries](keyless-retries.md).

## The problem

[An earlier entry](../bugs/bug-W22-refused-and-charged.md#what-has-no-cure) argued that no gateway can tell a retry from a wish for a second answer, since both send the same bytes. That was wrong for the clients that matter.
OpenAI's and Anthropic's SDKs send `x-stainless-retry-count`, and nothing read it. So a lost response was paid for twice, and Regenerate got the answer that Stop had abandoned.

The question was also spread over six modules with files, locks and timers in them, and the simulator ran none.

## The rule

A count of 0 always buys anew. The count does not say *whose* retry a request is, and calls with one body are common.

| Option for a higher count | Why not |
|---|---|
| The newest purchase with that body | In an outside trial, four like calls got three answers |
| The only delivered purchase with that body | One call is delivered and another refused. The second's retry gets the first's answer, and an overload makes that common |
| Any try with a lower count | A call that was refused once has two, and then pays again for a lost response |
| **The only call whose last try has the nearest lower count, refused tries included** | |

A retry's own call is always among those candidates, if its last try reached a gateway. So one candidate is its own, and two calls share an answer only if a try never arrived. With several, it falls back on the old rule, and takes an unfinished purchase.
To note a refused try, a full gateway now reads its body. Only the last option was built; the others fail on paper, and a planted bug is much like the first.

A call's purchase can be in three states. If it is unfinished, the retry locks it as before. If it was delivered, or its first connection is still open, the retry repeats it with no lock, and it never becomes unfinished again.
A purchase that ends in a refund is taken from its call, since the SDK retries a 502 and would otherwise get 410.

## Across gateways

| Option | Why not |
|---|---|
| Memory only | A restart or a second gateway is the likeliest cause of a lost response |
| Keep each purchase's file after delivery | 15 minutes at 2,300 a second is two million files, and requests list those folders |
| **A log for each process, which the others read** | |

Records carry a revision, so they can be read in any order. The log is not flushed: an unfinished purchase still has its own flushed file. A refused try is written within a second, so a kill in that second is a try that never arrived.

## The table

`idempotency::table` has no I/O, clock or runtime. Unfinished purchases are keyed by nonce, which removed the case of one that was remembered twice, and its lists are indexed where each request used to scan 16,384.
The files and their locks are as they were, and a test reads a file name that `4071d756` wrote.

| Check | Result |
|---|---|
| The simulator's `retries`: two gateways, 200 calls a run, 2,000 runs | No violation, in 83,680 lost responses and 7,939 kills. The planted bug falls in the first run |
| The outside check's `sdks`, seed 1, on `4071d756` | 69 of 264 purchases were paid for twice |
| The same, with this rule | 0 of 267 |

The simulator matches each request in one step, so races within that step have only unit tests. The first run of `sdks` failed through its own recorder, which blamed the gateway for responses that its proxy had dropped.

## What is left

- Like calls within 15 minutes are ambiguous, and a lost response among them is paid for again.
- If a try never arrives and exactly one like call came before, its retry gets that call's answer, for nothing.
- A gateway remembers 131,072 calls, which is about a minute at 2,300 a second.
- Between one gateway's lock on another call's unfinished purchase and its record of that, the call's own retry at a peer can repeat it.
