# B293: the explorer showed a voided answer's collateral as lost

**Found by** an independent test of the operator's tools.

**How it showed.** After ten voids, an honest server's page said that it had lost 20,720 credits. It had lost none.

**Cause.** The archive sums collateral by status, and a void is overturned.

**Fix.** The sum leaves out the answers that were decided by `loss`. They are read from the index of a server's overturned answers, since a further column of sums would change the archive's format.

**Cost.** A server's page takes time in proportion to its overturned answers. It was not timed.

**Test.** archive `a_voided_answer_is_refunded_and_its_collateral_is_not_lost` failed without it.
