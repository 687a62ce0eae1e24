# W26: a flood of audits buries a drawn lie

Fixed.

**Found by** whoever held [X5](bug-X5-documents-disagree.md#new-bugs)'s contradictions against the code.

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

## An independent review

- **The fix let a seat hold every waiting answer for ever.** A draw served new claims first. So the only seat could come back just for a new audit, be swamped by it, and never be given an old one, which could no longer lapse.
  A draw now serves the audits that wait first. rules `a_seat_cannot_keep_an_audit_waiting_by_taking_only_newer_ones` fails without that.
- A seat that has lost a game on an answer could still hold that one: [X9](bug-X9-held-for-ever.md).
- A lie can still lapse beside an honest watcher that is swamped by games and not by audits: [W29](bug-W29-swamped-by-games.md).
