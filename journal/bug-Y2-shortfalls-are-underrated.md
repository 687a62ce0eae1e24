# Y2: a server can underrate the work of its defence (open)

**Found by** reading, during [X45](bug-X45-idle-and-full.md#what-is-left). No gap has been shown on real processes. Each would spend the server's margin, and then its allowance.

| Gap | Cause | What would close it | Expected failure |
|---|---|---|---|
| After a restart, steered answers count as plain ones of one token | The account gives only their number | Read the pending answers' lengths at a start | server `a_steered_answer_falls_as_short_after_a_restart` |
| An answer that a dispute keeps open drops out early | Answers are taken to settle oldest first | Follow which ones settle | server `a_short_answer_that_a_dispute_keeps_open_counts_after_a_later_one_has_settled` |
| A sale's shortfall could peak between its first and last token | Only those two are looked at | Search for the peak | None |
| Challengers can scatter | Each answer counts for one move | Not known | None |

**Not tried.** To count every inherited answer at its worst needs no lengths, but would stop a restarted server's short sales for a window.
