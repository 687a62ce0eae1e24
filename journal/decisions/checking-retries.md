# What the outside check allows a retry

Current.

## The problem

Promise 46d changed: no sampled answer reaches two calls, and so a sampled call with no key pays again if its response was lost after it went out. The outside check had to give way in that case and in no other. It also had no check against a shared sample, since every purchase had a body of its own.

## The checks

| Check | Before | Now |
|---|---|---|
| `pays-once`, sampled with no key | One more answer for a hang-up after the whole response, a reset, or a hang-up at a kill | One more for each response that showed the answer, had begun to arrive, or ended in a kill once the answer was claimed |
| `pays-once`, a fixed text | The same excuses | None |
| `pays-once`, a closed stream | One short claim for each | The same |
| `samples-unshared` | | A sampled answer's id is in one response at most |
| `logprobs-kept` | A response could lack them | It cannot. A request may fail for want of them only if its gateway may never have had them |

A gateway cannot tell a retry from another call with the same body, so any retry tests the sharing. The scenario `like-calls` adds three calls at once.

The recorder's own buyers sent no retry count. They now mark every retry of a fixed text, and half of the others. An unmarked repeat of a fixed text is a new call to a gateway, and pays again after any byte has gone out. To excuse that would have hidden the marked case, so no scenario makes one.

`samples-unshared` sees only ids that a client has read. It misses an answer that reached a client's kernel, was left unread, and then went out again.

## Runs

All are on seed 58, with an optimised debug build on a crowded machine.

| Scenario | Program | Result |
|---|---|---|
| `sdks` | `89623a48` | `samples-unshared` broke for 24 of 63 answers |
| `sdks` | One store | Held. 24 of 264 calls paid again, behind a proxy that drops 30% of responses |
| `gateways` | One store | `pays-once` broke for 3 of 1,659 purchases |
| `gateways` | With the fix below | Held. 11 of 1,727 purchases paid again |
| `like-calls` | One store | Held, with 1,293 calls |
| `early-ends` | One store | Held, with 27 answers ended early |

The three were seeded streams that were closed when their answers were already whole. The marked retry came 10 ms later, passed over the closed purchase and paid for the same text again. Such a retry now waits until that purchase has ended.

In the first run of `gateways`, `logprobs_lost` answered 65 requests, of 248 purchases that asked for log-probabilities. Thirty were of cheaters' answers, 28 followed a try at a gateway with other books, and 7 followed a fault. So a server that leaves them out is paid, and its buyer gets an error.

The first `logprobs-kept` was wrong for like calls: it took one call's log-probabilities for another's.
