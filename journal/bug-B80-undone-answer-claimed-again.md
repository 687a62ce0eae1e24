# B80: an answer that a restore has undone could be claimed past its key's limit (partly open)

**Found** by reading, after [the first fix](bug-B73-to-B82-after-the-books.md) had each undone answer reserve only its old price.

**Cause.** An order outlasts a restore. One that had ended early can be claimed again at its whole length, and so can an order at a dearer server.

**Fix.** An undone answer reserves its order's most again. The exception is one that ended in a stop token, was not refunded, and had one price in all its orders: a right claim of it has the same length.
Without that exception, 30 answers that cost 300 reserved 6,170, and shut their key out.

**Still open.** Each order fitted what was left once the earlier ones had been claimed short. So if a restore undoes several, and dishonest servers claim them all longer, their sum can pass the limit whatever is reserved.
No gateway can prevent that. A restore takes log time back, so every order since the backup stands again, and a backup can be of any age. Only a limit on the sum of all orders' most would hold, and that charges a key for tokens that it never bought.
The judge would have to refuse orders from before its epoch, and an order names none. That was not tried. It would also keep honest servers from claiming their undone answers again.
`the_orders_that_a_restore_opens_again_fit_their_keys_limit` is expected to fail.

**Tests.** `an_order_holds_its_reservation_until_it_is_claimed_or_expires_even_if_its_claim_is_undone`, which has its first assertion back, and `an_undone_answer_reserves_only_its_price_if_no_right_claim_can_cost_more`.

## The design of a fix

It is not built.

1. The rules learn the epoch of each entry, as [the patch for redemptions](redemptions.md) has them do.
2. An order and its header gain the epoch in which the buyer signed, behind a flag bit as stop strings are. One with none is taken as before, so earlier outboxes and programs keep working.
3. The judge refuses a claim whose order names an epoch before the last one that gave entries up. A vouch that lost nothing must not count, or it would leave every run under way unpaid. The judge cannot always tell, so the operator's order must say.
4. A gateway then frees an undone answer's reservation at once, and the exception above goes.

Its cost is that no server can claim an undone answer again. The manual already says that those are not paid.
