# B126: tokens for nothing, again and again

Current. What remains is [a limit](../../docs/guarantees.md#buyers-who-do-not-pay), for the reasons below.

**Found by** reading. The list of attacks admitted both cases, and a review of it called them bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A user who moved its balance during its runs had 64 contexts free from each server, every ten minutes | Unpaid runs were forgiven with time, since an honest failover causes them too | A run for which nobody was paid is a default. Only paying makes up for that, at four tokens for one. With no trust left a user has one order at a time, and waits ten minutes if that goes unpaid | server `a_user_who_has_defaulted_on_all_its_trust_gets_one_order_at_a_time_until_it_pays` |
| A key with no account got the first token of each run, on its [sponsor's](bug-N24-cheating-that-costs-nothing.md) advance | A stream's first token went out before the judge was read | It does so only to a user who has been good for an earlier order | gateway `a_sponsor_cannot_lend_an_answer_to_a_key_with_no_account` |

**Cost.** A user's first stream at each server waits for one read of the judge. An honest user whose [last credits were promised twice](bug-N2-last-credits.md) has fewer calls at once there, until it has paid.

**What that left.** Such a user still got its first 64 contexts, and then one order in ten minutes. A server forgets defaults when it restarts. Only a judge that held credits before each run could prevent that.
To shut the user out for good would punish an honest race as hard.

**Why no server can prevent it.** A stream's tokens go out before its claim. A user can spend its whole balance at a server of its own just before that claim lands, and until then it looks like any honest user.
So whatever a server streams to the one, it streams to the other. To withhold the tokens of orders that are not streamed would pass that test and gain nothing, since the user says which are.
A hold at the judge would cost every first token a log entry, and was not built.

## What a fix would take

This was reasoned from the rules, and not run. The guess above, that a hold would close it, is wrong.

| A user escapes by | Closed by |
|---|---|
| Staking its balance, or transferring it | Letting a claim draw on free stake, and on credits that wait out a notice |
| Spending its balance on another purchase, at a server of its own | A hold for each purchase |
| Giving a server of its own an order with **the same nonce** | No hold that moves with the purchase. The judge pays one claim a purchase, so the honest one is `Superseded` |

The third is what an honest failover does, and the judge cannot tell the two apart. So a fix must give up one of three things:

1. **Failover at once.** A hold names its server, and no other may claim the purchase until it expires. A crashed server then costs its buyers a minute or more, and a hostile one can do that at will.
2. **Paying once.** A superseded server is paid for the tokens that the buyer has signed for, a chunk at a time. That is a payment channel. A failover then pays twice for what was streamed, and a part of a run needs a claim that can be challenged.
3. **No loss at all.** The loss stays bounded for each account, as now, and an account costs something.

The third needs no new mechanism, and holds as long as only the operator and its issuers open accounts. That is why [a transfer](../decisions/payments.md) opens none.
Today an account costs its first deposit, which never comes back. Once credits can be redeemed, the operator must charge for an account instead, and servers must be able to set their trust below that charge.
64 contexts at each of 400 servers is far above any such charge.

## Small starting trust

A new user now gets four contexts, or 65,536 tokens if that is more, and earns a quarter of what it pays for. Once defaults have used all that up, each further one doubles its wait. A seller can lower the start to one order with `--starting-trust 0`.

| What an account that never pays gets from one server | At once | Orders in the next year |
|---|---|---|
| Before | 64 contexts | 52,560 |
| Now | 4 contexts | 16 |

**Why not one order.** A chat with no stated limit counts as a whole context, and pays for a few hundred tokens. A gateway has one account for all its customers, so at a context of 8,192 it would earn its second place at a server after about a hundred answers, and at 131,072 after 1,700. Those are reasoned, not run. Counting tokens as they are made would have to stall runs that are under way, which is how [B48](bug-B48-batch-deadlocks-on-trust.md) deadlocked. Earning by an order's limit would let short answers buy trust for long ones.

**Tests.** server `a_new_user_has_one_order_or_its_starting_trust_and_earns_the_rest_by_paying` and `a_user_who_never_pays_gets_its_starting_trust_and_16_more_orders_in_a_year`; gateway `a_new_user_of_a_wary_server_can_default_on_one_order_and_gets_no_other`. The last replaces an expected failure that asked for no token at all, which no server can give.

## Defaults across a restart

A server now writes its debtors to `debtors.json` within a second of any change, with each one's earned trust and what is left of its wait, and reads them before it takes an order. A lost or damaged file is logged, and stops no sale. The test is server `a_user_who_has_defaulted_on_its_trust_gets_none_from_a_restart`, which covers the file and not a real restart.
