# A purchase as a state machine

Current.

## The problem

`Buying` was one async function tree of 924 lines, with 26 fields. Where a purchase stood was the position of a suspended future, so nobody could list its states, and each fix added a flag. Only a whole market could test it: the closed-stream tests needed a judge, two servers and a gateway.

It also kept three stores of its own beside the gateway's books: a file for each open order, a write-ahead log with a second copy in front of those files, and two sets of notes about hang-ups. The simulator ran none of them.

## The machine

`buyer/buying` takes an event and the present moment, and gives actions. `buyer/driver.rs` performs them.

| Option | What it gains | Result |
|---|---|---|
| Keep the async code, and put a trait in front of each kind of I/O | The smallest change, and the shortest code | Not built. The states stay implicit, and each test needs a runtime and mocks |
| Any number of requests outstanding, as in quinn | One loop for the sale, the lookout and the permits | Not built. Every state would have to take every event, and a purchase is sequential in all but two things |
| **One request outstanding** | A state names the one reply that it waits for. A test is a transcript | Built |

The two things that are concurrent stay in the driver. The lookout can interrupt any wait on a server with `ClaimIsStale`. A hang-up is a fact in `Now`, and is an event only while the purchase listens to a server. The first design sent it as an event in every state, and could then have had two `Listen`s outstanding.

The machine is longer than what it replaced: 1,370 lines and a driver of 390, against 924. An `await` costs one line, and a request, an event and a state cost about ten. What it buys is nine transcripts that run in milliseconds, and a list of all that a purchase can do to the world, in `messages.rs`.

The chain of answers in an audited purchase (`audit.rs`) and the lookout (`evidence.rs`) are still async code.

`buyer` and `directory` use nothing else of the gateway, and could be a crate. That would not shorten a build yet: the simulator also needs the books, and the load driver needs `openai::keyed_nonce`.

## What is stored

| Before | Now |
|---|---|
| A file for each open order, and a copy in the cache for peers | The order's row in the books, which was flushed before the order anyway |
| Excerpts in that file, or in the log | A row for each excerpt. All that have come share one commit |
| Locks, to tell a dead process's log from a live one's | Nothing. Any gateway examines any attempt that has not grown since its last look |
| Two sets of notes, so that a retry could tell a hang-up from an end at the last credit | One flag, which the gateway sets from its own row of the purchase |

The first plan moved the notes into two columns. They went once the gateway's row recorded the hang-up.

The books have leases, and the first guess was to examine only the attempts of gateways whose lease had ended. That would wait 10 s after a kill, and a challenge window can be shorter. To examine a live gateway's attempt costs two reads of the judge and does no harm, since a gateway removes only the rows that it has examined.

Each try has rows of its own. With rows for each answer, a retry that found the claim would have removed the excerpts of the killed try without looking at them.

One thing changed with the store. A failed write used to let tokens through, and only a hung one held them back. Now either holds them back until a later write succeeds or the claim is known. Gateways that share a cache but not their books no longer see each other's audited orders.

`earlier_files` imports the files and logs of earlier releases. Its test reads those of a gateway of `89623a48` that was killed in the middle of two streams.

## What else changed

- The try that sees a hang-up closes the purchase, at the delivered length: [B298](../bugs/bug-B298-a-closed-stream-paid-as-one-token.md).
- An audited purchase shunned a server only if it had seen the challenge itself. After a contradiction, or a verdict that came first, it ordered from the same server again, up to 16 times. All three now take one path.
- A retry that waited for room did not look at the judge, and was once seen to wait 119 s after another gateway had bought its answer. It now looks after a second, and then at an eighth of its wait so far. A fixed second would cost the judge 20,000 reads a second for a queue of 10,000.

## Tests

`buyer/buying/tests.rs` has the transcripts. The simulator's gateway keeps its excerpts in the real tables, in memory, and `run/staged/buyers.rs` cuts its power in mid-stream: the lie falls with the books, and stands without them. The simulator's purchases record no order rows, since those need an API key.
