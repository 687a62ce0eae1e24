# N13: decoys could leave a watcher unable to defend a lost server

**Found by** [the attack on the tree](../runs/attack-on-the-tree.md).

**How it showed.** A cheater is late on right answers that its accomplice has challenged. A watcher bonds each, until half of its stake is locked. A lost server's right answer then had only its standby, and fell without one.

**Cause.** A volunteer needed a bond for each answer, and cannot tell a decoy from an answer that needs it.

**Fix.** A seat that lacks the stake volunteers on its seat's bond, as it challenges for an audit. That bond stays locked while any such game is open, even if the seat is left or barred, and is lost with the first. The [timeout also waits](bug-W25-away-past-the-allowance.md#what-a-timeout-need-not-cost) for the seats.
To put every defence of a seat on that bond was rejected: an absence of half an allowance would then cost an honest watcher its seat, and not one small bond.

**Cost.** A false seat with no stake can defend all its cheater's lies, up to its cap, for one seat bond. That delays verdicts as [X8](bug-X8-cheap-delay.md) does, and changes none. `quote` gives the bound.
A watcher with no seat is still limited by its stake, and every watcher by its cap.

**Tests.** rules `a_seat_whose_stake_decoys_have_tied_up_still_saves_a_lost_servers_answer`, `a_seat_with_no_free_stake_saves_a_lost_servers_answer_and_has_its_bond_back_only_then` and `a_seat_that_defends_a_lie_on_its_bond_loses_that_even_if_it_has_left_or_is_barred`.
The first made decoys until the seat was refused, which now never happens. So it ties the stake up before the seat is taken.
