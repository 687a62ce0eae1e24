# W10: the first seat is handed every waiting audit

Partly fixed.

## How it showed

Audits wait while a model has no seat. With 12,500 of them waiting, each as dear as a typical `7b-shape` answer, the first seat was given all of them within 2 s.
It worked half again as fast as it had declared, and lost its bond after 9,173 passes. The other 3,327 answers became final unaudited.

A dishonest seat could also let 10,000 audits pile up, and then challenge an honest answer with an ordinary bond. One pick was given 93 days.

## Cause

No move that a seat's bond backs is given more than 7 days, but nothing limited how many audits a seat was given. The watcher left its seat at half a week of work,
and looked only every 2 s. One draw hands out 256 audits.

## Fix

The rules leave the seat themselves, in the step that takes its load past half a week (`leave_if_swamped`). They refuse it a seat until it is under that load.
The watcher takes its seat again by itself. The other audits wait, or go to other seats.

Tests, in rules: `an_honest_auditor_keeps_its_seat_when_it_is_handed_the_audits_that_have_waited` and `audits_that_a_seat_sits_on_do_not_buy_it_months_for_a_false_challenge`,
which both fail without the fix, and `a_swamped_seat_is_drawn_again_only_once_it_has_caught_up_and_asks`.

`a_slow_seat_holds_an_honest_servers_collateral_for_a_week_a_move_at_most` reached the limit of a week with 50 audits, which no seat is now given.
It reaches it with 49 games and one audit, and asserts what it did before.

## Cost

A new format of the rules. A draw now depends on a seat's load past half a week, where shipped watchers already left. Promise 129 says so.
A pile that all seats together cannot start within the audits' wait still ends unaudited.

## Still open

A seated watcher can take on more than a week of games with bonds of their own. A move that its seat backs then waits behind those, and is still cut to 7 days.
That takes about 750 typical 7B lies for each floor of its speed, all of which fall. The expected failure is `an_auditors_pick_has_time_for_the_games_that_it_plays_with_bonds_of_their_own`.

Two designs are left to try. The limit could leave out the time of games that have their own bonds, which lets a dishonest seat hold its audits for longer.
Or the judge could put off such a party's challenges, which may let a lie stand.

## An independent review

The random test of the rules passed on 1,400 fresh seeds. `a_slow_seat_holds_an_honest_servers_collateral_for_a_week_a_move_at_most` still reaches the limit of a week, with the same assertions.
