# B30: a restarted watcher counted answers that it had checked as missed

**Found by** an independent check of a market's record under faults.

**How it showed.** A watcher restarted while a lie's game had outlasted a window. `tollgate_watcher_missed_total` went from 0 to 63 with no new answer, which pages its owner.

**Cause.** A restart goes back to the oldest lie that still stands. It counted every closed window from there on as missed.

**Fix.** It counts only from the bookmark's frontier.

**Rejected.** To mark each answer up to the frontier as checked would take memory for every answer since the lie.

**What it costs.** Nothing.

**Test.** watcher `a_watcher_that_goes_back_for_an_old_lie_misses_nothing_that_it_had_checked_since`.
