# F42: a customer can learn its payer's balance (partly open)

**Found by** an independent test of `36a35853`, from the manual alone.

**How it showed.** `GET /v1/answers` had a field `user`, the payer's public key. `tollgate balance KEY` needs only `cluster.toml`.

**Fixed.** A customer's key, or any with a limit, no longer gets that field. Test: `no_list_names_a_limited_keys_payer`. The script passes.

**Open.** The customer has its answer's id, and the judge tells anyone that answer's buyer, and then that buyer's balance. `an_answers_id_does_not_lead_a_customer_to_its_payers_balance` is expected to fail. It needs `cluster.toml` or an explorer, which a reseller's customers may well not have.

These were worked through, and none was built.

| Design | Why it fails |
|---|---|
| Give customers ids of the gateway's own | A receipt and a proof have the real id. Without them, the server, the price, the lengths and the time still pick out the claim in the public log |
| Have the judge show buyers and balances only to their owners | Mirrors replay the log to check the judge, and every order in it is signed by its buyer. So any mirror has every balance |
| Pay from a second account, which the gateway tops up | The transfers are in the same log, and name the payer. It would hide the balance only from the judge's queries, and strand credits in each such account |
| Hide amounts in the ledger, by commitments and range proofs | It would work. Servers could then not read a balance before they run, nor mirrors add the ledger up as they do. That is another ledger |

A customer with no limit, or one above the balance, can also find a short balance from which `max_tokens` gets a 402. No ledger hides that.

A payer who minds can keep only a float in the account that its customers spend, and have the operator issue to it.
