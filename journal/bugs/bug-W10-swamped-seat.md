# W10: the first seat is handed every waiting audit

Fixed.

**Found by** the first survey's review of the rules, in simulated time.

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

## Cost

A new format of the rules. A draw now depends on a seat's load past half a week, where shipped watchers already left. Promise 129 says so.
A pile that all seats together cannot start within the audits' wait still ends unaudited.

## Behind games with their own bonds

A seated watcher could still take on more than a week of games with ordinary bonds, about 750 typical 7B lies for each floor of its speed.
A move that its seat backs then waited behind those, and was still cut to 7 days.

The cut is gone. Whenever it applied, it gave a party less time than its work needs. With the limit on a seat's load, audits alone no longer reach it.
The other design, to put off such a party's challenges, could have let a lie stand.

It costs a dishonest seat's victims time. Such a seat can pay for games with their own bonds, and have their time added to its false challenges, or to one more audit. Promise 134 says so.

Tests: `an_auditors_pick_has_time_for_the_games_that_it_plays_with_bonds_of_their_own` and `so_has_an_audit_that_is_drawn_behind_such_games`.

`a_slow_seat_holds_an_honest_servers_collateral_for_a_week_a_move_at_most` had pinned the cut: 50 days of work were given 7.
It now offers the seat 50 audits of a day each, as it first did, and holds every deadline of the audits and their games to the same week.

## An independent review

The random test of the rules passed on 1,400 fresh seeds.

A second review checked the change to `a_slow_seat_holds`. It holds audits and their games to the same week as before. Its old case, an audit behind 49 games with their own bonds, is the cost that is named above.

A third review had a seat sit on its audits while it kept raising and lowering its speed, and leaving and asking for its seat. No audit was given over a week: `nor_do_they_if_it_keeps_changing_its_speed`.
