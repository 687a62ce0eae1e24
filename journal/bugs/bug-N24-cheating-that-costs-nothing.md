# N24: cheating that costs nothing (partly open)

The fine is now [locked through the retention](bug-F47-fines-escape.md), and the expected failure below passes. The waste of advances stays: gateway `a_sponsor_cannot_have_a_run_started_for_a_key_with_no_account` is expected to fail.

**Found by** reading, in the designs of [late contradictions](../decisions/late-contradictions.md) and of [advances](../decisions/one-trip.md).

**A contradiction after finality** cost the server only the price that it had been paid, since its collateral is released at finality. It now also burns what a fall would have, out of the server's free stake and then its balance.
To hold the collateral through the retention was rejected, since that doubles the stake of every honest server. So a cheater that has locked or spent all its credits pays less, and after the retention nothing can be shown.
The tests are rules `a_contradiction_after_finality_costs_the_server_more_than_it_was_paid` and `a_server_that_has_unstaked_pays_for_a_late_contradiction_from_its_balance`.

The expected failure is `a_server_that_has_locked_all_its_credits_pays_for_a_late_contradiction_all_the_same`. To keep the rest of the fine as a debt would pass that test, and stop nobody: a cheater can spend its credits at an accomplice's server, and never use the key again.
So only credits that stay locked through the retention can be taken. At the default terms, to lock just the half that would burn adds half to the stake that an honest server's sales need (calculated). The cheat itself gains nothing, and its buyer is refunded.

**A sponsor can waste a server's advances** on keys with no account, up to a sixteenth of its limit in ten minutes. It no longer [gets a token](bug-B126-free-tokens.md) of those runs.

Only a read of the judge before every run would end that waste.
