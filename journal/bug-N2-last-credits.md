# N2: a call fails at its user's last credits (open)

**Found by** [an attack on buying and selling](attack-on-buying-and-selling.md).

**How it shows.** Calls with no length limit that share a short balance can get a 503, unpaid, where they should end in `length` or get a 402.

**Cause.** The judge takes credits only at a claim. Gateways [share no ledger](sharing-a-balance.md), and nor do servers, so the same credits can be promised twice.

**Why it stays.** No fix was built. Only the judge could hold credits for all gateways, and that takes a log entry before each order. A server could end a run where its own count of the balance ends.
But the buyer cannot check that count, so any server could cut such answers short, and two servers would still race.

| Further option, reasoned | Obstacle |
|---|---|
| Answer 402 once the judge confirms that the credits are gone | The order stands, and could be claimed after a top-up. A 402 promises that nothing was ordered |
| Claim only as much as the balance covers | A stream has had more by then, and those tokens would be in no claim. A call that is not streamed is ordered again at such a limit already |
| Let a call hold all that it could be billed | A small balance would run one chat at a time, and two gateways would still race |

**Test.** gateway `calls_at_two_gateways_that_share_the_last_credits_end_in_length_or_a_402`, which is expected to fail.
