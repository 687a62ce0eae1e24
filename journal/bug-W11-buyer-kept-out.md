# W11: strangers kept a buyer from challenging while log time ran

**How it showed.** 1,500 addresses sent empty batches to each replica. A buyer with credits ran `tollgate verify --challenge` for a whole window, never got in, and the lie became final.

**Cause.** A ticket counted only for a bonded key, and a buyer stakes only when it challenges. Its handshake waited in one line with every address, and outlasted the dial.

**Fix.** Only the operator opens accounts. So the ticket of any key with an account gives it a line apart from addresses: for its handshake, for turns on the processor, and for its reads.
When memory is short, an address is hung up on before a holder of about its size. A holder takes no seat and holds no clock. `tollgate stake` and `unstake` now show their ticket, and a
gateway without `--key` shows one of its users'.

**Tests.** judge `a_buyer_with_an_account_and_no_stake_gets_in`; listener `the_holder_of_an_account_does_not_wait_in_line_with_addresses`.

**Cost.** Each replica keeps a set of all accounts' keys. Holders together get as many turns as one more party.

**Still open.** Neither was attempted, and each has a test that is expected to fail.

- Log time does not wait for a contradiction unless its connection is a bonded key's. If it waited for every account, anyone with one credit could slow the clock. A staked `--key` covers a gateway.
  Test: `log_time_waits_for_the_contradiction_of_a_buyer_that_has_an_account`.
- A gateway keeps the signed tokens of an unfinished purchase only in memory, and has no disk. Test: `so_is_one_that_claims_once_the_buyer_has_been_restarted`.
