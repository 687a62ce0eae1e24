# W11: strangers kept a buyer from challenging while log time ran

**How it showed.** 1,500 addresses sent empty batches to each replica. A buyer with credits ran `tollgate verify --challenge` for a whole window, never got in, and the lie became final.

**Found by** the first survey's review of what a stranger can reach, and its reading of the project's own records.

**Cause.** A ticket counted only for a bonded key, and a buyer stakes only when it challenges. Its handshake waited in one line with every address, and outlasted the dial.

**Fix.** Only the operator opens accounts. So the ticket of any key with an account gives it a line apart from addresses: for its handshake, for turns on the processor, and for its reads.
When memory is short, an address is hung up on before a holder of about its size. A holder takes no seat. `tollgate stake` and `unstake` now show their ticket, and a
gateway without `--key` shows one of its users'.

**Tests.** judge `a_buyer_with_an_account_and_no_stake_gets_in`; listener `the_holder_of_an_account_does_not_wait_in_line_with_addresses`.

**Cost.** Each replica keeps a set of all accounts' keys. Holders together get as many turns as one more party.

**The clock waits for a buyer's contradiction.** A batch of nothing but contradictions, on a connection with the ticket of a key that has an account, now has a flow of its own (`Flow::Buyer`). Log time waits for it as for a party's challenge,
but each batch pays for ten times as much log time. That is a lone contradiction every 400 ms, or about ten a second in full batches. A buyer that is in debt for refused acts waits for that first, and the clock does not.
So ten accounts can slow the clock as one stake can, and none can stop it. Replicas pass on the new flow, so all five must be of one build.
Tests: `log_time_waits_for_the_contradiction_of_a_buyer_that_has_an_account`, `it_waits_for_a_buyer_at_a_tenth_of_a_partys_rate`, `a_buyer_that_floods_the_leader`.

**A review of the door.** Each account could take eight places in the holders' line for handshakes, so 57 accounts could fill it and keep a buyer out. Seven eighths of it were then kept for holders that had no place yet, so that took about 400.
Test: `it_takes_an_account_for_nearly_every_place_to_fill_the_line_of_holders`. A holder with over a mebibyte in flight is still hung up on before smaller addresses, and dials again (read).

A gateway that restarts [now keeps its evidence](bug-W11-forgotten-tokens.md).

**An independent review** of the clock's wait found no break, by reading. A buyer's hold ends when it hangs up, begins only after its debt has run off, and ticks wait only for holds that are older than they are. So no number of accounts stops the clock.
The wait now also covers a contradiction that is [still at a follower](bug-W28-only-followers.md).

## A place for every account

Some 400 accounts could still fill the holders' line, and log time did not wait for a buyer that was outside, or for its reads. There may be more accounts than files, so they cannot all have a place at once. They now take turns, in three steps.

| Step | The rule | Test, which fails without it |
|---|---|---|
| A place in line (`door::holders`) | A newcomer takes the place of whoever was let in more lately. So each other account gets in ahead of a buyer at most once | `no_number_of_accounts_keeps_another_out_of_line`, `each_other_account_gets_in_ahead`, `a_buyer_gets_in_while_other_accounts_fill_the_line` |
| The holders' thread (`listener::rota`) | Whoever has had least goes first, and keeps its rank for 8 ms of work, even if it hangs up. With equal turns, each step of a handshake waited for a whole round, and a dial lasts 2 s | `a_buyer_takes_its_few_turns_in_a_row` |
| The clock (`door::stand_in`) | A stand-in takes turns there, and at the leader in the holders' line for reads. Each pays for 400 ms of log time. While it is owed over 600 ms a leader holds the clock, and a follower [is behind](bug-W28-only-followers.md) | `log_time_waits_while_a_buyer_would_get_no_turn` |

Every wait in those lines ends, so no crowd stops the clock. The stand-in gives a read up after 2 s, so neither does a leader whose disk hangs.
Holders wait on the lobby's thread, where one that loses its place is hung up on at once. So they take no more files than before, and cannot stop the lobby for the parties.

**Cost.** Over 200 accounts that keep the holders' thread busy slow the clock, to about 3 s for each round of 8 ms apiece. A busy holder among them is served in bursts. Each replica keeps some 200 bytes for every account that has called it.

**Limits, by reading.** A buyer's stint is spent by dials that fail too. Thousands of accounts that knew its timing to the millisecond, at all five replicas, could cut in after each of its hellos until it had none left.
And when the room is full the oldest holder's connection goes, so a buyer among thousands has to dial often. Neither was staged.

## A review of the turns

**The buyer held.** 1,000 accounts flooded all five replicas with large queries, with real processes on four cores at a load of 240 to 280. A buyer with no stake ran `tollgate stake` again and again.
No try took over 1.5 s of log time. One of the first eight gave up after its 15 s of real time, in which log time had gained 0.9 s, and the next got through. `verify --challenge` itself was not run.

**The price is high.** Log time went at 0.02 to 0.06 of real time in that flood, and once stood still for 31 s. It went on by itself. A stop lasts for a round of stints, so it grows with the number of accounts.

**Broke, and fixed: a few accounts multiplied what stakes could do to the clock.** A stint was 8 ms of a processor, however many turns that took, and each turn waited for a round of the runtime, which stakes can lengthen.
100 accounts each sent the leader a byte every 10 ms, while 100 stakes flooded it with queries. Each build ran once, for a minute.

| Build | Load | Log time's pace | Its longest stop | Its pace with the stakes alone |
|---|--:|--:|--:|--:|
| Before the stand-in | 130 | 0.74 | under 1 s | 0.92 |
| With it | 250 | 0.22 | 7.6 s | 0.53 |
| With the changes below | 230 | 0.58 | about 1 s | 0.62 |

| Change | Test, which fails without it |
|---|---|
| A holder's turn is charged at least 0.25 ms, so a stint is at most 32 turns | `accounts_with_tiny_turns` |
| While the clock is held for holders, heavy parties stay in their line. They left it only to slow the clock | `heavy_parties_do_not_lengthen_the_rounds` |
| A dial that was given up gets no handshake. Eight of those could use up a buyer's own stint | `a_dial_that_a_buyer_has_given_up` |

The flood of 1,000 ran with these. By reading, hundreds of stakes that each stay light can still lengthen the rounds, and with them a hold for holders.
