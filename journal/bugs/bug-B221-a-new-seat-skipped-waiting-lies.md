# B221: a new seat passed over lies that still waited for an old one

**Found by** an independent test of disputes, on real processes.

**How it showed.** The only watcher was lost, and 300 lies waited for its seat past their windows. The operator seated another under a new key. That counted nearly all as missed, and they became final when the dead seat was barred.

**Cause.** A watcher gave up each closed window that its own report had passed. A new seat counts as having reported up to its start. The judge goes by the frontier, and would have taken the challenges.

**Fix.** It gives up only what the frontier has passed, or what it has chosen to report past unchecked.
A watcher that is permitted only after its start has passed over the closed windows by then. So when it gets a seat, its checks go back for those.

**Cost.** A new seat starts with that backlog, and holds its own reports back meanwhile, as after an absence.

**Limits.** The old seat must stay until the new one has caught up. The manual says so.

**Tests.** watcher `a_new_seat_goes_on_checking_the_answers_that_an_older_one_holds` and `a_watcher_that_is_seated_after_its_start_goes_back_for_the_lies_that_still_wait`. The planner's other tests gave a lone seat a frontier of 0, and now give it that seat's report, as the judge does.

## What an independent test of that fix found

| How it showed | Cause | Fix |
|---|---|---|
| A replacement first ran with no seat, and took one at a restart. It never went back, and 26 and 40 of 40 lies became final once the dead seat was denied | The bookmark passed what had been given up, as if it had been checked | The worklist keeps the set of answers that it has given up, until the judge's first open answer passes them. The bookmark stops at the first |
| By reading: a restart during a rewind skips them again | The bookmark is never saved below an earlier process's | The same. It is never saved too high, so it need not go back |
| A replacement that could afford 105 of 150 lies showed a backlog of 0. The other 45 became final when the dead seat was denied, as the manual advised | The backlog counted only answers that waited for a replay | It also counts what has been given up and may be pending, and each lie on which the watcher has no game |

The second half of that figure also covers a replacement that has no seat yet, or has yet to notice its seat, or is too slow to challenge. Each of those showed 0 too.

**Rejected.**

- Going back at every start with a seat. The bookmark keeps no account of what was checked before its frontier, so each restart would replay all that a dead seat holds. That is [W15](bug-W15-skipped-lies.md) again.
- Counting every lie that still stands. A silent cheater's timeout waits for the dead seat, so the figure would not fall until that was denied.
- Having a new seat hold what the old one held. Seats could then take turns to hold an answer for ever.

**Cost.** A bit of memory for each answer that is given up, and the bookmark keeps its bits for checked answers from the first of those on. A restarted watcher that had given answers up checks those that another seat still holds, and may spend allowance on that, as a wiped one does.
The backlog may count a lie for half a second after its game has begun, and an answer for one round of reports after it has become final.

**Limits.** A bookmark that an earlier release wrote may have passed such answers already.

**Tests.** watcher `a_watcher_that_takes_a_seat_at_a_restart_goes_back_for_the_lies_that_still_wait`, `a_watcher_that_is_restarted_as_it_goes_back_for_waiting_lies_goes_back_again` and `the_backlog_counts_each_waiting_lie_until_the_judge_has_taken_its_challenge`.
The first passed without the fix at first. The watcher replayed every lie before it learned that it had no seat, and the bookmark keeps those. The test's judge now serves tokens slowly.
