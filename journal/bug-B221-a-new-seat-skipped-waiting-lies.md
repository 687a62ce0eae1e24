# B221: a new seat passed over lies that still waited for an old one

**Found by** an independent test of disputes, on real processes.

**How it showed.** The only watcher was lost, and 300 lies waited for its seat past their windows. The operator seated another under a new key. That counted nearly all as missed, and they became final when the dead seat was barred.

**Cause.** A watcher gave up each closed window that its own report had passed. A new seat counts as having reported up to its start. The judge goes by the frontier, and would have taken the challenges.

**Fix.** It gives up only what the frontier has passed, or what it has chosen to report past unchecked.
A watcher that is permitted only after its start has passed over the closed windows by then. So when it gets a seat, its checks go back for those.

**Cost.** A new seat starts with that backlog, and holds its own reports back meanwhile, as after an absence.

**Limits.** The old seat must stay until the new one has caught up. The manual says so. What an earlier process passed over with no seat stays behind its bookmark.

**Tests.** watcher `a_new_seat_goes_on_checking_the_answers_that_an_older_one_holds` and `a_watcher_that_is_seated_after_its_start_goes_back_for_the_lies_that_still_wait`. The planner's other tests gave a lone seat a frontier of 0, and now give it that seat's report, as the judge does.

## What an independent test of the fix found (open)

- A replacement that first ran with no seat, and took one at a restart, never went back. Once the dead seat was denied, 26 and 40 of 40 lies became final. `reporting.rs` counts a seat that is held at the start as no seating, and the bookmark is already past the lies.
- A replacement that could afford 105 of 150 lies showed a backlog of 0, since parked lies are not in it. The other 45 became final when the dead seat was denied, as the manual advises.

Neither has a test yet.

Only read: the bookmark is never saved below an earlier process's, so a restart during a rewind may skip lies again. A wiped seat checks all that a dead seat holds, and may spend its allowance on that.
