# T2: `load` took every unfinished purchase for a right answer

**How it showed.** A starved run of `peak-faults.json` reported 524 right answers that had timed out. Its history showed that all of them were lies. Lies that stood went unreported in the same way.

**Found by** the first survey's review of the honest parties, and its reading of the project's own records.

**The cause.** The driver learnt which answers were lies from the purchases that had ended.

**The fix.** It takes them from the plan, by their planned ids.

An `output` lie may claim the right tokens and stream others. If that stream never arrives, the user takes the right tokens from the judge, and nothing is wrong. The driver now runs such an order itself,
and writes the right root into the history. It and `check` let the answer stand only if both the claim and the delivery have that root. A purchase that has not ended is not excused.

**Tests.** Each failed under the old rule: load `an_answer_whose_purchase_has_not_ended`; load and check `an_output_lie_may_become_final_only_if`. They also plant what must be caught:
a lie that becomes final, a right answer that times out or falls, and an `output` lie with a wrong claim or a wrong delivery.

**What it cost.** A new kind of line in the history, which an older `check` skips.

## An independent review

It is stricter than before: a lie whose buyer is still waiting is now held against the plan. The one new excuse needs both the claim and the delivery to have the right root, and the tests refuse each half alone.
`check` takes that root from the driver, as it takes which answers are lies. This is from reading, and the starved run was not repeated. Nine runs of `smoke.json` and `lost-server.json` raised no alarm.
