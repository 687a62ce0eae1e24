# N15: a payment can wait for seats that have gone (open)

**Found by** reading, in the design of [finality](finality.md).

**How it shows.** Every seat of a model has left. A challenger times out on a right answer, and its payment waits seven days.

**Cause.** The timeout forces an audit, which waits for a seat.

**Why it is open.** The same wait catches a lie whose only watcher has timed out and lost its seat. The rules would have to tell seats that were left from seats that were lost. That was not tried.

**Expected failure.** rules `a_challengers_timeout_holds_up_no_payment_on_a_model_whose_seats_have_all_left`.

Three related stalls have no such test. A busy server stops selling during a long hold of finality. An answer claimed under a silent majority holds up its model's later payments. Past [1,000 bonded keys on one answer](pairs.md), an honest party can be paused for an allowance.
