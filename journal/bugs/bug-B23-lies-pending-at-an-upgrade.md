# B23: lies that were pending at an upgrade waited for no seat

**Found by** an independent test of the operator's tools.

**How it showed.** On `4071d756`, the only seated watcher was killed, a cheater sold ten lies, and the operator upgraded. The watcher came back on the new
release after 9 s of log time, of an allowance of 40 s. All ten were final, in three runs of three. The same lies, sold just after the upgrade, waited and fell.

**Cause.** Those releases had no reports, so the conversion starts them. It treated each old seat as taken at the moment of the upgrade, and an answer waits only
for seats that were taken before its claim. That was deliberate: no seat could then be late, or count as having checked anything. But an upgrade makes every
watcher absent until its owner has installed the new program, which is when a lie most needs to wait.

**Fix.** `start_reports` dates each imported seat one challenge window before the upgrade. Every open window then waits for it, and it has reported nothing.
Its first report is due one allowance after the upgrade, and log time stands still through the grace before that.

- Dating seats at the oldest pending claim would give an idle market's seats up to a window more. It needs a pass over the answers, and no promise gives a seat more than its allowance.
- An answer whose window had closed, and that is pending only for a game, does not wait. The old rules had closed it to new challenges.

**Cost.** After an upgrade from `4071d756` or earlier, payments wait for the seats, for up to an allowance. A seat that is not back by then is left, and keeps its bond.

**Two upgrades in a row.** An independent test of the fix upgraded from `4071d756` to `630d404a`, and on to this release within one window. The ten lies became final, since `630d404a` had already moved the frontier past them.
The step from rules 38 now dates back every seat that has never reported, and moves the frontier back to the slowest seat, though never past a closed window. It need not tell imported seats from new ones, since a new watcher checks all open answers too.
The first version kept such a seat's deadline, and the frontier's model check showed that it could then stall for longer than an allowance. The test is rules `an_upgrade_has_open_windows_wait_for_a_seat_that_has_never_reported_and_no_others`.

**A watcher that was stopped in good order.** Another independent test stopped the old watcher with SIGTERM, and all ten lies became final. Those releases left the seat at a stop, and only taken seats were imported.
A seat that its party could take again is now imported as suspended. That locks its bond again, and holds payments up, for an allowance at most if the watcher never returns. The test is rules `an_imported_seat_that_was_left_counts_as_suspended_unless_its_party_has_unstaked`.

**Tests.** `no_answer_that_is_pending_at_an_upgrade_is_behind_the_frontier`. `a_seat_of_a_release_owes_reports_on_every_open_window_with_its_whole_allowance` replaces a test that asserted the bug.

**A first test failed with the fix in place.** It ticked the converted fixture past the lie's window, and expected `pending`. But that fixture's seat also owes an
audit, which falls due 5 s before that window closes. The seat was lost for it, and so the lie was rightly final.
