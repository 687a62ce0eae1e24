# W21: a false auditor made a buyer pay for twelve answers

**How it showed.** The only auditor challenged every right answer and refunded nothing. One audited request, sent three times as the SDKs do, had twelve answers
claimed and 348 credits in escrow for an answer of 28. It got no text.

**Found by** the first survey's reviews of the buyer's path and of the rules.

**Cause.** The buyer took the auditor's challenge for a failed audit, and bought again. The 502 then ended the purchase, so each retry began a new one.

**Fix.** An answer is given up only when the judge says that its price has come back, from a challenger or by the verdict. Until then the buyer waits, and its 504
leaves the purchase open for a retry. The other two ways to buy again, a contradiction and an answer that has fallen, already came after a refund.
A retry also looks for the answer that replaced a refunded one when no other server is left. It used to stop there, with that answer paid for.

**Tests.** gateway `an_audited_purchase_is_paid_for_once_though_its_auditor_challenges_falsely` and
`a_false_challenge_by_an_auditor_does_not_make_an_audited_purchase_pay_twice` failed before the fix. `a_retry_finds_the_answer_that_replaced_a_refunded_one` is for the retry.

**Cost.** When an honest auditor cannot afford the refund, the buyer waits for the verdict, where it used to buy again at once. A false challenger who does refund
the price is [W27](bug-W27-two-audits.md).

## An independent review

It held. Its three tests passed six times out of six on two busy cores. By reading, each way to buy again follows a refund.
One gap was left: a retry with no key that finds a refunded answer and no other server ended its purchase, though an earlier try's second order could still be claimed.

## The second order

To keep every such purchase open would refuse that body for as long as its client kept asking. So it stays open only while an order may stand.
The gateway now knows that: it writes an audited order's expiry to disk before the order goes out, and forgets it once it has seen the claim or the expiry (`buyer::unclaimed`).
A retry with no server gets 503 while there is such an order, or while an earlier try is still at work and could make one. After that it gets the answer, or `audit_failed`.

**Test.** `a_retry_with_no_server_left_does_not_end_a_purchase_whose_second_order_stands` fails without the fix. It now also has the order claimed, and the next retry must find that answer.

**Cost.** Each order of an audited purchase waits for a flush. `audit_failed` can come as much as an order's lifetime later, which is a minute for a short answer.

**A second review** set three auditors and a watcher that refunds the price against one right answer, while eight buyers retried its purchase four times each through different servers. One answer was claimed.
