# Failing over, and paying once

Current for a purchase's id. Retries with no key are replaced by [keyless-retries](keyless-retries.md), the choice of a server by [routing](routing.md), and stop strings by [ending-early](ending-early.md).

All of this is reasoned and then tested (`crates/gateway/tests/market`, and under kills in
`crates/tollgate/tests/market/failover.rs`); figures are only where it says *measured*.

## The problem

A signed order cannot be withdrawn. When a server hangs up, the buyer cannot tell whether it will
claim, and waiting for the order to expire takes a minute or more. Meanwhile the client has perhaps seen
half a stream, with an `id` on every chunk that must be the key to the receipt.

## One id for a purchase

The judge pays one claim for each user and nonce, so the same purchase can go to a second server at
once. But an answer's id was the hash of its order, which names the server, so it would change in
mid-stream.

| Option | Why not |
|---|---|
| Send the new id in later chunks | Clients keep the first, or the last, as they please |
| Never fail over once a token is out | Long answers are the ones that get interrupted |
| Have the judge resolve a dead id to the one that won | "404 means no such claim" would no longer be true |
| **Leave server, tariff and expiry out of the id** | |

The id now hashes the user, the nonce, the model and the task: exactly what decides the output. The
cost is that the judge must compare the server too before it takes a claim for a retry, and must hold
an excerpt only against the server that signed it. An unplanned gain is that a retry can work out its
id and ask the judge for the answer, with no server and no state at the gateway.

The second server starts from the first token, and the buyer passes on only what is new. It could have
been told the tokens so far, to read them as a batch, but failover is rare and that is one more thing
for a hostile buyer to lie about. If the two disagree, a whole answer just takes the claimed one. A
stream cannot be taken back and ends in an error; the retry then gets the claimed answer for nothing
more. The server that streamed wrong tokens and never claimed goes unpunished, and unpaid.

## Retries

An `Idempotency-Key` becomes the nonce, and the default seed is derived from the nonce, so it holds
across gateways and restarts. But OpenAI's SDKs retry timeouts and 5xx by themselves and send no key.
Telling them not to (`x-should-retry: false`) does nothing for a timeout. So a purchase whose result
never reached its client is remembered for five minutes, and the same user's next request with the same
bytes takes it up.

The first version kept that ticket in the result of a blocking task. A test that hangs up and retries at
once passed, and then paid twice on a busy machine: the retry had overtaken the task. Now only the
request's own future holds it.

Without a key, two gaps remain: another gateway knows nothing of the purchase ([one that restarts now does](../bugs/bug-W22-refused-and-charged.md)), and a response that is lost after
the gateway has sent it looks delivered. The gateway cannot close them, since two requests that are the
same may well be meant as two, and the SDKs are not ours. So [the docs](../../docs/buy.md#paying-once) show how to
give each call a key, and both SDKs are tested with a response that is lost on its way. The 503's text used to
say that a retry "cannot make you pay twice", and now says when that holds.

## Nothing that a server says is believed

- A token reaches the user only in an excerpt that the judge would accept as evidence.
- After a hang-up, a bad receipt or a decline that follows tokens, the buyer asks the judge. A claim
  that was withheld or cut short is read from there, and one that differs is contradicted.
- If there is no claim yet and the server has signed anything, the buyer keeps looking until the order
  expires. This watch is in memory, and ends if the gateway does.
- "The purchase is spent" and "the user has no credits" would end the purchase, so the judge must bear
  them out. I first passed both on as they came.

Silence is timed in log time. With the wall clock, every outage of the judge would send every buyer to a
second server, which could not get a receipt either and would then work for nothing.

## Asking the judge too early

One benchmark of the tenfold storm never ended. It had used a whole run's processor time, so something was asleep. When it happened again, every verdict was in and the buyers' process sent nothing but pings.
I suspected a lost claim, and then a query that was stuck. A breakpoint showed that no purchase was even being polled, which left a long `Retry-After`.

A buyer who has heard nothing for ten seconds asks the judge, pauses, and orders again. **The claim of a server that is behind lands in that pause.** So the order was run a second time, by the server that could least afford
it, and counted as unpaid against its user. Enough of those, and an honest user was [refused for ten minutes](selling.md). The buyer now asks the judge after the pause too.

*Measured* with the short tenfold storm, once on each of twelve machines of eight cores, which it overloads badly:

| | Before | After |
|---|---|---|
| Orders that were run again, of some 85,000 | 13,662 to 44,498 | 0 or 1 |
| Runs in which a user was told to wait for minutes | 9 of 12 | 0 of 12. All twelve ended, with every promise kept |

A cache of finished sales at the server would also have stopped the reruns (reasoned). But it needs a size, and overload is when it would be too small. The question costs a read, and only a purchase that has already gone wrong asks it.
In those runs the driver's count of settled answers still stands for up to a minute, while the judge overturns hundreds a second. It counts an answer only once its purchase has ended too, and I take
it that tens of thousands of buyers in one process are queueing for their reads. A gateway has 1,024. No workload had shown the bug, since none kept one server's claims waiting for over ten seconds and then let them through.

## An overcharge that was not one

Three overloaded runs of `fleet.json` were cut off at their limit, and `refunds` found users charged more than they owed. Four servers and one gateway show the same, if the leader is killed a tenth of a second before the limit: it did in 4 runs of 8 (*measured*).
In the one that was traced, the judge had 1,598 claims and the history 1,597. A claim had committed, its server was told to try elsewhere, and the run ended. The driver read back only answers for which somebody had a receipt.
The purchase was still under way, so it had no line that would have excused its user either.

The driver now reads every other answer by its number. In 8 runs it found such claims in 5, and `refunds`, which is unchanged, held in all. The fleet's own histories were not kept, so that they had this cause is inferred.

Tracing it showed that **no check could have seen a real double payment**. Two nonces give two answers, and each is rightly charged. The history now has a line for each purchase that begins, and `pays-once` holds a user's answers against those.
It held in three overloaded runs of the fleet, of about 200,000 purchases each.

Reading the gateway for it found one way to pay twice. It forgot the oldest of 16,384 unfinished purchases first, and a request that fails at once counts as one. So any user could make it forget everybody's.
The user who has the most now loses its own.

## Choosing a server

Servers are ranked by price, times a factor for the purchases already sent there, plus a penalty for the
share of their settled answers that were overturned and for having failed in the last ten seconds. Two
holes in the first version were found by reading it as an attacker. The penalty was a factor, which a
server that asks nothing shrugs off. And there was no highest price, so whoever came last in the list
could name any; there is now a ceiling. Eight bonded identities that ask nothing and serve nothing can
still fail a request every ten seconds, at the cost of tying up their stakes.

## Stop strings

The judge knows no text, so a run can stop only at a token. A stop string that is one token goes into
the order. Any other is cut at the gateway, and the run goes on to its own end and is paid for, which
`usage` shows. Hanging up at the stop string would save nothing, since the order stands, and would skip
the check of the receipt.
