# W26: a flood of audits buries a drawn lie

Fixed.

## How it showed

By reading, and then in the rules. One honest seat was given eleven days of audits, and worked at its declared speed without a break. A lie that was drawn behind them became final, unaudited.
That broke the README's "no flood can bury". The flood costs the price of the replays that are done.

## Cause

Since [W10](bug-W10-swamped-seat.md), a seat with half a week of work in hand is left. Its model then had no seat, so audits that had waited for 7 days lapsed.

## Fix

No audit is given up while a seat of its model has been left and still has audits in hand (`give_audit_up`). An honest watcher takes its seat again long before those are done, and the oldest audits that wait go to it.
The reason for leaving is not looked at: a watcher leaves by itself when it is swamped, and is under the limit for a moment before it is back.

To refuse claims while too many audits wait would have let one slow seat stop a model's market.

## Tests

In rules, `no_flood_of_audits_buries_a_drawn_lie` and `an_audit_waits_for_a_swamped_seat_though_the_only_other_has_lost_its_game` fail without the fix.

## Cost

An answer can wait for its audit for longer than 7 days, with its collateral locked. Promise 134 says so. A slow seat can use that only while it is its model's only one, and the operator can put it out.
An audit that is past its wait looks again every 100 minutes, by default.
