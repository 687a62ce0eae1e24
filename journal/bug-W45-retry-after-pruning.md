# W45: the retry of an audited purchase got 422 once an answer's tokens were pruned

One case is fixed, and one is open.

**Found by** a review of the buyer's path, as a lead. Tests against five real replicas bore out two cases.

## An answer that had been given up

**How it showed.** An audited purchase gave up its first answer, which had been refunded, and was to buy another. Once the first one's tokens were pruned, a retry got 422, and never looked at the second, which may be paid for.

**The cause.** A retry follows the same chain of answers. It took any answer with no tokens for the end of the purchase.

**The fix** (`buyer::audit`). It reads that answer's status, which stays for good, and goes on past one that was overturned or cost nothing.

**Test.** gateway `a_retry_goes_on_past_an_answer_that_was_given_up_though_its_tokens_are_gone` has one answer of each kind, and fails without the fix.

**Cost.** Two more reads in such a retry. No format or protocol changed.

## An audit that outlasts the retention

**Open.** The judge keeps an answer's tokens for `--retention` after its window, and beyond that only while it is pending. So an audit that passes later drops them in the same act.
A request that is waiting then has them already. A client that is between two tries, after a 504, pays and gets 422.
By default the window is seven days, so this needs an audit that is open for longer than that.

A gateway cannot cure it, since the retry may go to one that never had the tokens. The judge would have to count the retention from the settlement, which needs a second queue in its state and a new format. That has not been tried.

**Test.** gateway `a_retry_gets_an_answer_whose_audit_has_outlasted_the_retention` is marked as expected to fail.
