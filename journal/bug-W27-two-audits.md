# W27: an audited purchase pays for two audits

Open. No fix has been tried.

**How it showed.** By reading, and then in the rules. A false challenger refunds the price of a right answer, whose audit the buyer has ordered. The gateway gives that answer up and buys another.
The first audit is still passed, and the buyer pays for it: about half a price, each time. Promise 127 says that it pays once. The challenger loses the refund and its bond.

**Cause.** `Court::refund` covers the answer's price, and not its audit's.

**To try.** A challenger who refunds could buy the audit's escrow too. That changes the rules' format and what every check of the ledger expects.
Or the gateway could wait for the verdict, but then a cheater who stalls holds every audited purchase.

**Test.** rules `a_refunded_answer_costs_its_user_nothing_though_its_audit_is_passed` is expected to fail.
