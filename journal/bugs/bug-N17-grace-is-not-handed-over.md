# N17: the grace after an outage does not pass to the next leader

**Found by** the simulator, in [`siege`, seed 146](../runs/fifteenth-check.md).

**How it shows.** The lead changed just before absent parties came back. Log time then waited 0.3 s for the rest, and not 3 s, so slow parties spend up to 3 s of their allowance.

**Cause.** Each replica earns grace only while it leads and pauses.

The budget for an outage was each leader's own too, so five leaders in turn could pause for five times the promised limit. And a leader that stalled during a pause, or whose clock jumped, spent the whole gap from it.

**Fix.** Each echo of a follower's probe carries the leader's grace, and what it has spent. A new leader that finds the outage still on has that grace in full, however long the election took. A gap between headcounts spends a second at most.

**Rejected.** A whole grace for every new leader, which would lengthen every short pause that spans an election. Having followers offer their copies to a new leader: an old copy could empty the budget, and so run the clock on parties that are cut off.

**Cost.** The record takes the place of 27 bytes of the echo's padding. A replica that restarts, and leads before it has had an echo, begins with a whole budget and no grace.

**Tests.** judge `parties_have_as_long_to_return_if_the_lead_changes_just_before_an_outage_ends`, `an_outage_has_one_budget_under_any_number_of_leaders` and `a_stall_of_the_judge_spends_none_of_the_budget`; sim `log_time_waits_one_minute_in_all_for_a_crowd_that_is_cut_off_whoever_leads`.
