# W7: a standby that restarted, or served several servers, lost their answers

**How it showed.** A standby that was paused or killed for 9 s of a 20 s allowance lost 20 of 20 right answers, if that was between its lodging and the end of the games.
One standby for four besieged servers lost over 300 of 400 on an overloaded judge.

**Cause.** A takeover spent the answer's whole allowance, so later moves had only a response window. And each server's deadlines count on the whole guaranteed rate,
which a standby has only once.

**Fix.**
- The first takeover of an answer gives it half an allowance. Moves that were demanded before the takeover do not draw on that, or a second lodged move would spend it again.
- A standby steps in when half an allowance is left. It used to wait for half of what was left, which left it less if its server had been late.
- `tollgate standby` refuses a second `--server`. A guarantee for each server would need the judge to count who names a standby, and strangers can do that.
- The alert `StandbyDefending` fires from the first lodging.

**Tests.** rules `a_standby_may_be_away_for_half_an_allowance_in_any_round_from_the_takeover_on`, `a_move_from_before_a_takeover_takes_nothing_from_the_standbys_allowance` and
`a_standby_keeps_its_allowance_in_hand_when_its_server_has_spent_part_of_its_own` failed without the fix. `an_answer_is_given_the_standbys_allowance_only_once` bounds a cheater.
tollgate `a_standby_refuses_to_start_for_two_servers`. On real processes, one run each: paused, killed, and paused long after the takeover lost 0 of 20. Four servers with a standby each lost 0 of 400.

Two older tests pinned the empty allowance, and now pin the half: `a_cheater_stalls_no_longer_through_a_standby_than_by_itself` and `a_standby_that_lodges_nothing_or_too_late_saves_nothing`.

**Cost.** A cheater who names a standby can stall each answer for half an allowance longer, which is 2 hours by default. `tollgate quote` shows it. The rules' format has changed.
An operator with several servers needs a standby process, a key and a least stake for each.

**What is left.** A server that was away for over half an allowance and came back has spent part of its standby's half, until a takeover. Nothing stops two standbys from sharing a key.

## An independent review

- A cheater whose accomplice's game brings the takeover on gained no more than the half allowance: `an_accomplices_takeover_gives_a_cheater_no_more_than_the_standbys_allowance`.
- **The bug is partly open.** A server spent nine tenths of an answer's allowance and was then lost. Its standby, away for half an allowance, came too late, which breaks promise 17a.
  `a_standby_may_be_away_for_half_an_allowance_after_its_server_has_spent_most_of_its_own` is expected to fail. The design left to try is a deadline for lodging that has an allowance of its own.
- One key that stood by for four lost servers, through the library and at 1.1 times the guaranteed rate, still lost 5,446 of 12,000 right answers. For one server it lost none.
  So two standbys must not share a key, and nothing refuses that.
- The alerts' test passes under `promtool`. The binary from before the fix does not give the refusal that `a_standby_refuses_to_start_for_two_servers` looks for.
- The two changed tests of the rules move their bounds by exactly half an allowance. The tests of the alerts and of `quote` only gained cases, and the planted patch plants the same fault.
