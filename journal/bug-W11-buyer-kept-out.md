# W11: strangers kept a buyer from challenging while log time ran

**How it showed.** 1,500 addresses sent empty batches to each replica. A buyer with credits ran `tollgate verify --challenge` for a whole window, never got in, and the lie became final.

**Cause.** A ticket counted only for a bonded key, and a buyer stakes only when it challenges. Its handshake waited in one line with every address, and outlasted the dial.

**Fix.** Only the operator opens accounts. So the ticket of any key with an account gives it a line apart from addresses: for its handshake, for turns on the processor, and for its reads.
When memory is short, an address is hung up on before a holder of about its size. A holder takes no seat. `tollgate stake` and `unstake` now show their ticket, and a
gateway without `--key` shows one of its users'.

**Tests.** judge `a_buyer_with_an_account_and_no_stake_gets_in`; listener `the_holder_of_an_account_does_not_wait_in_line_with_addresses`.

**Cost.** Each replica keeps a set of all accounts' keys. Holders together get as many turns as one more party.

**The clock waits for a buyer's contradiction.** A batch of nothing but contradictions, on a connection with the ticket of a key that has an account, now has a flow of its own (`Flow::Buyer`). Log time waits for it as for a party's challenge,
but each batch pays for ten times as much log time. That is a lone contradiction every 400 ms, or about ten a second in full batches. A buyer that is in debt for refused acts waits for that first, and the clock does not.
So ten accounts can slow the clock as one stake can, and none can stop it. It does not wait for the buyer's handshake or reads. Replicas pass on the new flow, so all five must be of one build.
Tests: `log_time_waits_for_the_contradiction_of_a_buyer_that_has_an_account`, `it_waits_for_a_buyer_at_a_tenth_of_a_partys_rate`, `a_buyer_that_floods_the_leader`.

**A review of the door.** Each account could take eight places in the holders' line for handshakes, so 57 accounts could fill it and keep a buyer out. Seven eighths of it are now only for holders that have no place yet, so that takes about 400.
Test: `it_takes_an_account_for_nearly_every_place_to_fill_the_line_of_holders`. A holder with over a mebibyte in flight is still hung up on before smaller addresses, and dials again (read).

**Still open.** Some 400 accounts can still fill that line, and log time does not wait for a buyer that is outside. A sure place for every holder, as each party has, was not tried: enough accounts would then
stop the lobby for the parties too. `no_number_of_accounts_keeps_another_out_of_line` is expected to fail. A gateway that restarts [now keeps its evidence](bug-W11-forgotten-tokens.md).

**An independent review** of the clock's wait found no break, by reading. A buyer's hold ends when it hangs up, begins only after its debt has run off, and ticks wait only for holds that are older than they are. So no number of accounts stops the clock.
The wait now also covers a contradiction that is [still at a follower](bug-W28-only-followers.md).
