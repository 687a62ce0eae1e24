# N15: a payment could wait for seats that had gone

**Found by** reading, in the design of [finality](../decisions/finality.md).

**How it showed.** Every seat of a model had left. A challenger timed out on a right answer, and its payment waited seven days.

**Cause.** The timeout forced an audit on any model that had ever had a seat, and that waited for one.

**Fix.** The rules note when each model last had a seat end against its party's will. A timeout forces an audit only if a seat is held or still at work, or one was lost within an audit's wait. So a lie still waits for an only watcher that has timed out and lost its seat.
An upgrade cannot tell how earlier seats ended, so it counts them as lost just then.

**Cost.** A lie whose challenger times out becomes final unaudited if every seat was given up, as on a model that never had one.

**Tests.** rules `a_challengers_timeout_holds_up_no_payment_on_a_model_whose_seats_have_all_left`. `the_audit_waits_for_the_only_watcher_that_timed_out_and_lost_its_seat` holds what had to stay.

**Two waits stay, as the price of other fixes.** Payments [wait for every seat](bug-N14-half-of-the-seats-pass-a-lie.md) for up to an allowance, and a busy server stops selling meanwhile. Past [1,000 bonded keys on one answer](../decisions/pairs.md), an honest party can be paused for an allowance.
