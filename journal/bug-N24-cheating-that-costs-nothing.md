# N24: two kinds of cheating cost nothing (open)

**Found by** reading, in the designs of [late contradictions](late-contradictions.md) and of [advances](one-trip.md).

**A contradiction after finality** costs the server only the price that it was paid, and after the retention nothing. Its collateral is released at finality. To hold it through the retention would double the stake that a server needs. The expected failure is rules `a_contradiction_after_finality_costs_the_server_more_than_it_was_paid`.

**A sponsor can waste a server's advances** on keys with no account, and gets one token of each run. The server starts before it has read the judge, which saves a round trip. Gateway `a_sponsor_cannot_lend_an_answer_to_a_key_with_no_account` holds it to that one token.

No fix was tried for either.
