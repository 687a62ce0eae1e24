# N2: a call failed at its user's last credits (partly open)

**Found by** [an attack on buying and selling](../runs/attack-on-buying-and-selling.md).

**How it showed.** Chats with no length limit that shared a short balance got a 503, or broke off in mid-stream, where they should end in `length`. Their servers got nothing.

**Cause.** The judge takes credits only at a claim. Gateways [share no ledger](../decisions/sharing-a-balance.md), and nor do servers, so the same credits can be promised twice. At one gateway, a fast run can pass its permit to end.

| Option | Result |
|---|---|
| Answer 402 once the credits are gone | Reasoned. The order stands, and could be claimed after a top-up. A 402 promises that nothing was ordered |
| Claim only the tokens that the balance covers | Reasoned. A stream has had more by then |
| Let a call hold all that it could be billed | Reasoned. A small balance would run one chat at a time, and two gateways would still race |
| Have the server wait for the gateway's word before each stretch | Reasoned. It cures only one gateway |
| Have the judge hold credits before each order | Reasoned. It takes a log entry before each first token, and a row for each order |
| **Claim all the tokens, for what is left** | Built |

I had looked only for ways to keep credits from being promised twice. But by the time that shows, the server has done the work and the user has the tokens. Refusing the claim then helps neither.

**Fix.** A claim can say that it takes less, and the judge then lowers its price to the balance. A server says so for a chat with no stated limit, or a lowered one, if the balance covered that order when it began.
Such a run that meets the end of the balance waits half a second for a permit, and then goes on. The unpaid part counts against the user's trust as a refused claim did.

**Cost.** With several gateways, each can spend a user's last credits once. A server that has several of those runs now finishes them, where it used to stop them all, unpaid. Its trust of 64 contexts still bounds that.
It must also defend an answer for which it got little or nothing.

**What stays open.** A call gets a 503, and its retry a 402, if it loses the race for the last credits and
- has a stated limit or text's default of 16, or cannot pay for its audit; or
- finds nothing left by the time that its server reads the balance.

No gateway can give those a 402 at once. Each of two gateways sees what it would see if it were alone, so both must order. To serve them would give away work that is not begun, or sell a stated length under its price.

**Tests.** gateway `calls_at_two_gateways_and_two_servers_that_share`, `calls_at_four_gateways_and_one_server_that_share` and `a_run_that_is_sold_for_less`, which failed before; rules `a_claim_that_takes_less`; simulator `chats_that_reach_the_end_of_a_balance_together`.
gateway `calls_with_stated_limits_at_two_gateways_are_served_or_get_a_402` is expected to fail.
