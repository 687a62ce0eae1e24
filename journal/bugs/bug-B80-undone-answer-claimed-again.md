# B80: an answer that a restore has undone could be claimed past its key's limit

Closed: [an order now names its epoch](../decisions/closed-histories.md), and no later history takes it. The books still reserve for such an order until it expires. They could free it at once if a row kept its epoch.

**Found** by reading, after [the first fix](bug-B73-to-B82-after-the-books.md) had each undone answer reserve only its old price.

**Cause.** An order outlasts a restore. One that had ended early can be claimed again at its whole length, and so can an order at a dearer server.

**Fix.** An undone answer reserves its order's most again. The exception is one that ended in a stop token, was not refunded, and had one price in all its orders: a right claim of it has the same length.
Without that exception, 30 answers that cost 300 reserved 6,170, and shut their key out.

**What that left.** Each order fitted what was left once the earlier ones had been claimed short. So if a restore undoes several, and dishonest servers claim them all longer, their sum can pass the limit whatever is reserved.
No gateway can prevent that. A restore takes log time back, so every order since the backup stands again, and a backup can be of any age. Only a limit on the sum of all orders' most would hold, and that charges a key for tokens that it never bought.
The judge would have to refuse orders from before its epoch, and an order names none.

**Tests.** `an_order_holds_its_reservation_until_it_is_claimed_or_expires_even_if_its_claim_is_undone`, which has its first assertion back, and `an_order_that_a_restore_has_voided_holds_nothing_and_a_later_one_stands`.
