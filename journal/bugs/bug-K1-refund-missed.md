# K1: refunds of right answers stayed counted as spent

**Found** by an independent test of the gateway. It needed only a gateway that was down at the refund, or a retry at a second one.

**Cause.** After a gap in the feed only verdicts were read, and a retry wrote `refunded: false` without asking.

**Fix.** A gap reads again every row that may have changed, and a retry takes its row from the judge. A row's cost also keeps an audit that its user still pays for. See [the design](../decisions/the-books.md).

**Cost.** Up to 200 answers a second are read from two replicas after a start.

**Test.** `a_refund_that_came_while_the_gateway_was_away_is_found`.
