# W8: challenges that a watcher could not afford crowded out its auditor's

**How it showed.** With 10,000 lies that it could not afford and a round trip of 80 ms, a watcher never sent the challenge of a failed audit, and so lost its seat.
It also sent the judge refused challenges as fast as it could.

**Found by** the first survey's review of the honest parties.

**Cause.** Each refused challenge went again after 625 ms, oldest first, in the one queue of challenges. Once they could not all go in that time, nothing newer left.

**Fix.** An auditor's challenge goes first, in the judge's order, even if a check had found the same lie and been refused. Refused challenges are parked. Every 625 ms the
cheapest and 256 others, in turn, go again behind all new challenges. Each challenge that is accepted lets out the two cheapest.

**Tests.** adversary `an_auditors_challenge_is_sent_though_older_lies_cannot_be_afforded`, `lies_that_cannot_be_afforded_are_tried_again_in_turn_and_keep_no_new_one_waiting` and
`stake_that_comes_free_is_used_within_a_moment_on_all_that_it_covers`, on the docket in simulated time. The third failed when an accepted challenge let none out.

The flood of 250,000 lies was run again on real processes, against a watcher with about 1,000,000 of stake. It challenged an audited lie 47 ms after that was sent to the judge, and kept its seat.
It sent 360 refused challenges a second, where it had sent 140,000 or more, and its memory peaked at 510 MiB.

**Cost.** With over 256 lies parked, stake that comes free goes to the cheapest first, and not the oldest. A parked lie whose window has closed is dropped only when its turn comes.

## An independent review

Cheap lies could keep a dear one parked after its stake had come free. If they were settled, or past their windows, no acceptance let the next ones out, and the dear lie waited for its turn among them all.
Now settled ones are skipped, and a refusal as late or settled lets two more out. `cheap_lies_that_are_settled_or_past_their_windows_keep_no_dear_one_parked` failed before that.
Cheap lies that are still open take free stake first, as decoys always could (W14).

## A second review

By reading only. Each outcome lets out at most two lies, and one that is still unfunded is parked again and lets out none. So refusals cannot make the watcher send without end.
