# X9: a seat holds an answer that it can never audit

Fixed. It came with the fix for [W26](bug-W26-buried-audits.md), which was worse.

**Found by** the reviewer of [W26](bug-W26-buried-audits.md#an-independent-review)'s fix.

**How it showed.** In the rules. A model's only seat has lost a game on an answer, so that answer's audit is deferred. The seat is taken only for the draws of other answers, and always has one of those in hand.
The right answer was still pending after four weeks. It costs one challenger's bond. An honest seat ends it, and so does the operator, by putting the seat out.

**Cause.** No audit lapses while a seat that has been left has audits in hand, even if that seat could never take it.

A deferred audit was also outside the order in which audits wait. It looked for a seat once in each response window, so a seat that was in the draw only for moments could take newer ones and never meet it.
That could be an honest seat in a flood.

**Fix.** A draw offers each seat its model's deferred audits, once each and ahead of all others. The seat's row says how far it has been offered them (`Seat::tried`), so it is beaten on any of those that still waits.
An audit waits for no seat that has been offered it. So a seat that comes back for a newer audit either gets this one, or stops counting for it.
Each offer that fails stands for a game that the seat has lost, so to sit and leave makes no work. The search by chores is gone.

Not to count beaten seats would have stopped one key and not two, which take turns at newer audits. To leave a beaten seat until its audit is over would have put an honest watcher out for a week.

**Tests.** In rules, these fail without the fix: `an_audit_does_not_wait_for_a_seat_that_can_never_take_it`, `two_seats_cannot_hold_a_deferred_audit`, `a_flood_does_not_keep_a_deferred_lie_from_a_swamped_seat`,
and the random test of [X10](bug-X10-swamped-for-ever.md).

**Cost.** A new format of the rules. If a deferred audit's second lot falls on a seat that has had its offer, it goes to the seat that is furthest behind with offers, and not by lot.
An accomplice gains nothing by being the beaten seat: had it not played, it would have had the audit.

## An independent review

By reading, it held. No seat is counted as having had an offer that it has not, since each draw takes the first deferred audit after the seat that is furthest behind. Only a loss by a step defers one, which no cheater can inflict on an honest seat.
The moved test and the planted patch `audit-ends-with-its-seat` are as strict as they were.
