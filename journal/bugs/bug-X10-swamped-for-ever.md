# X10: a former seat holds audits by staying swamped

Fixed where it was free, and open where it is paid for. It came with the fix for [W29](bug-W29-swamped-by-games.md), which was worse.

**Found by** someone whose role was not recorded, by reading.

**How it showed.** By reading, and then in the rules. A key leaves a model's only seat while it is swamped, and is awaited for as long as it is found swamped once in each allowance.
It stays so with the audits of a second model, whose answers it buys from an accomplice. It has no bond locked for the first model and pays nothing, and all that model's audits wait for ever.

**Cause.** Any load counted as a reason to wait for a party, even load that it took when it could have had the seat.

**Fix.** A party that is given an audit while it is out of another model's draw is not awaited there (`Awaited::Elsewhere`). That lasts until it is back in that draw.
To sit and leave between two draws does not end it while audits wait. A party that is swamped now leaves all its seats at once, so an honest one is in all its draws or in none.

With [X9](bug-X9-held-for-ever.md), that is one rule: no seat chooses among the audits that wait. It takes the oldest that it can, or is not waited for. So every wait ends, and promise 134 says when.

**What can still be bought.** A former seat is awaited while it has half a week of games open with bonds of their own. Each ends in a burn of its bond or of a collateral.
An honest watcher in a flood of lies does the very same acts, so the judge cannot forget the one and wait for the other. The operator can bar it.

Another design lets a swamped party sit for one audit at a time, and awaits nobody for over a week. It was not built. The same games would then stretch that audit's deadline instead, so it bounds nothing more.
And a watcher whose stake is all in games could not afford the bond, so lies would lapse beside it.

**Tests.** In rules, `a_former_seat_cannot_hold_audits_by_being_swamped_with_another_models` and `a_former_seat_cannot_hold_audits_by_sitting_and_leaving_between_two_draws` fail without the fix.
`a_former_seat_that_swamps_itself_with_games_burns` has the price of what is left, and `a_flood_on_one_model_buries_no_lie_on_another` keeps W26 fixed for a key with two seats.

`whatever_seats_do_every_wait_ends_and_none_lapses_beside_an_honest_one` has four rogues come, go, be swamped and lose at random, on two models. They then stop paying, and stall for ever.
It holds waits to promise 134, and lets no audit lapse beside an honest watcher. It fails with this fix taken out, with X9's out too, and with W29's out. It also passed on 5,000 fresh cases.

**Cost.** A new format of the rules. A key that audits several models must take their seats again in one batch, or a draw in between may end the others' wait for it. `tollgate watcher` has one model.
The bound is long: about a week for each audit ahead, if the model has only dishonest seats.

## An independent review

Promise 134 first gave a flat 7 days. It was reworded to allow these waits, which is no fix. So it has its 7 days back, beside today's bound, and what is left is a known issue.
The expected failure `an_audit_waits_a_bounded_time_though_a_former_seat_pays_to_stay_swamped` holds one audit for four weeks. By reading, no way was found to let a lie lapse beside a watcher that has only ever had one model.

## A flat limit was built, and is worse

An audit was made to lapse a week after its claim, whoever was awaited. The expected failure then passed. But four tests failed, among them `no_flood_of_audits_buries_a_drawn_lie` and `no_flood_of_lies_buries_a_drawn_one`.
Drawn audits lapsed beside an honest seat that was still at work. A lie that stands is worse than a payment that waits, so the limit was not kept.

A review proposed the same limit, with a refund if a later audit fails. A final answer has released its collateral, so a cheater that floods for a week would risk only the price of each lie. To keep the collateral locked until that audit is today's wait under another name.
