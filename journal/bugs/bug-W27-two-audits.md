# W27: an audited purchase pays for two audits

Fixed.

**Found by** whoever held [X5](bug-X5-documents-disagree.md#new-bugs)'s contradictions against the code.

**How it showed.** By reading, and then in the rules and at a gateway. A false challenger refunded the price of a right answer, whose audit the buyer had ordered. The gateway gave that answer up and bought another.
The first audit was still passed, and the buyer paid for it: 30 credits for a purchase of 29, and half a price more at the default tariff. Promise 127 says that it pays once.
A retry that came after the false challenger had lost was also given the first answer, though the second was the one paid for.

**Cause.** `Court::refund` covered the answer's price, and not its audit's. The gateway asked whether an answer had passed before it asked whether it had been refunded.

**Fix.**

- An auditor that offers a refund buys the audit's escrow too (`Court::refund_audit`). It has that back when the answer falls. If it was wrong, it pays its successor.
- The gateway buys again only once an answer has fallen, or can cost its user nothing. Neither is ever taken back, so a retry follows the same chain.
  After a refund by anyone else, it waits for the auditor. If that passes the answer, the game decides.

Three other designs were set aside, by reasoning. If every challenger bought the audit, an accomplice that held it could pass a lie at an honest watcher's cost. The lost seat bond cannot pay, since one bond backs any number of false challenges.
And if the gateway always waited for the verdict, any cheater could hold an audited purchase for as long as it can stall.

**Tests.** gateway `a_strangers_false_refund_does_not_make_a_purchase_pay_for_two_audits` and `an_auditors_false_refund_does_not_make_a_purchase_pay_for_two_audits` failed with the gateway as it was.
rules `a_refunded_answer_costs_its_user_nothing_though_its_audit_is_passed` was the expected failure. Its challenger is now the auditor, since a stranger's refund is the gateway's to deal with.
`an_accomplice_cannot_pass_a_lie_at_the_cost_of_the_watcher` guards the design. In `an_accomplices_pass_does_not_deliver`, the buyer now waits for the verdict in both cases, so the server's window is shorter.

**Cost.** An audit's row and its view have one more field. A lie that only a watcher has refunded holds its audited purchase until the auditor challenges or the answer falls.
So it does if its auditor was drawn after challenging it, and was not the first to refund. An auditor's balance must cover the audit as well as the answer.
An honest auditor that loses its seat in mid-game pays for the pass until the answer falls, if an accomplice is drawn in its place.

## A lie that an accomplice passes

An accomplice may pass a lie that a watcher then overturns. A pass is paid at once and never taken back, so the buyer had paid for that audit, and paid for the next answer's too.

**Fix.** When an answer falls, its collateral first repays whoever paid for its pass (`Court::repay_pass`). The auditor keeps its pay, so no server can frame it.
The collateral has an audit's price for that, as it had for a drawn audit. So the burn and the reward are no smaller, even if the user and the auditor are both the cheater's.

**Tests.** rules `a_lie_costs_its_user_nothing_though_an_accomplice_has_passed_it` was the expected failure. `the_cheater_pays_for_the_pass_of_a_lie_whoever_had_paid_and_however_it_falls` has the amounts.

**Cost.** Where no audits are drawn, an audited order locks one more replay's price.
The outside check as it was saved at `b373414` charges the user for such a pass, so its `money` breaks by that price when one occurs. That happens in a scenario or two of most seeds, and in [nearly all](../runs/thirteenth-check.md#the-outside-check) if the seed draws a cheater whose lie is in its output.
The project's copy and the simulator now charge the server, to the credit.

**What failed.** At first the audit's `refunded_by` was set to the server. The simulator found that in 9 runs of 500: an audit that has ended must never change.

## An independent review

The rule held. No credit was lost, made or stuck when a refunded audit lapsed, was deferred, lost its seat to a bar, was offered for twice, or fell by contradiction. A drawn audit is not bought.
Those are three new tests in the rules' `refunds`. Each of five ways of taking out a part of the rule failed at least one test there.

**The outside check charged the wrong payer.** None of its scenarios had an auditor that refunds falsely. In the new `refunding-auditor`, 86 refunded audits were passed, and `money` was wrong for all four users.
It now reads the audit's `refunded_by`, and holds to the credit. `false-auditor` held too. By reading, `tollgate check` sees no ordered audits, and the archive and explorer do not say who paid for one.

**A crowd could keep a final answer from its buyer,** which is older than this fix. The gateway took more than a page of games, which is 2,048, for an open game, even once the answer was final and paid for.
It now does so only while the answer is pending. `a_crowd_that_has_lost_does_not_withhold_a_final_answer` fails without that. It tests the condition alone: no such crowd was run.

The changed tests are as strict, by reading. The simulator's checks are still exact for users, and the stranger's refund has moved to the gateway's tests.

**The repaid pass** was reviewed later, by reading alone. The claim and the server's sale lock the same collateral, and the archive takes the new amount when the answer falls.

The checks that changed with it are as strict, by another reading. The simulator's `check_user` keeps its bounds, and `check_refunder` now excuses less.
`paid_for_audit` and the outside check's `money` move the pass of a fallen answer to its server, whose account they hold to the credit as before.
