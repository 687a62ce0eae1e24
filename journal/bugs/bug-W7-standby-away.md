# W7: a standby that restarted, or served several servers, lost their answers

**How it showed.** A standby that was paused or killed for 9 s of a 20 s allowance lost 20 of 20 right answers, if that was between its lodging and the end of the games.
One standby for four besieged servers lost over 300 of 400 on an overloaded judge.

**Found by** the first survey's review of the guaranteed rate.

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

## An independent review

- A cheater whose accomplice's game brings the takeover on gained no more than the half allowance: `an_accomplices_takeover_gives_a_cheater_no_more_than_the_standbys_allowance`.
- **The bug was partly open.** A server spent nine tenths of an answer's allowance and was then lost. Its standby, away for half an allowance, came too late, which broke promise 17a.
- One key that stood by for four lost servers, through the library and at 1.1 times the guaranteed rate, still lost 5,446 of 12,000 right answers. For one server it lost none.
  So two standbys must not share a key, and nothing refused that.
- The alerts' test passes under `promtool`. The binary from before the fix does not give the refusal that `a_standby_refuses_to_start_for_two_servers` looks for.
- The two changed tests of the rules move their bounds by exactly half an allowance. The tests of the alerts and of `quote` only gained cases, and the planted patch plants the same fault.

## A server that has spent its standby's time

**Fix.** A move that is demanded with less than half an allowance in hand has the difference as its **grace**. If its deadline passes with nothing lodged and the server has a standby, the answer is taken over
all the same, and the move is due a grace later. What the standby uses of the grace comes out of the half allowance that the takeover gives.

A longer deadline from the start was not built. The server could spend that too, and a lodged move would wait for it, which leaves the standby less after the takeover.

**Tests.** rules `a_standby_may_be_away_for_half_an_allowance_after_its_server_has_spent_most_of_its_own`, whose move now counts at once and is played out, and
`a_standby_may_split_its_absence`, `every_move_from_before_a_takeover_keeps_its_grace`, `nor_is_it_late_in_a_siege` and `an_answer_falls_at_the_servers_deadline_if_it_has_no_standby`. All fail without the grace.

**Cost.** The most that a cheater can stall is unchanged, at half an allowance more with a standby, so `tollgate quote` gives the same bound. `a_cheater_that_uses_the_grace` pins that, and fails if the grace is free.
A cheater who names a standby and has spent over half its allowance can now take that time by silence, with no lodged move. A server's deadline can move later, once. Each interval's row has one more byte, or nine.

**An independent review** broke the grace in two ways, each of which lost a right answer, and found a false alarm.

- **The order of moves.** A standby worked by the deadlines that it was told, which lacked the grace. So it made moves that had time before moves that had none.
  `Demanded` and `Duty` now give `grace_ms`, and a standby adds it. Tests: rules `nor_when_its_server_has_left_some_answers_half_an_allowance_and_others_none`, whose model of a standby was late by the old order,
  and player `a_move_with_a_grace_waits`. It costs a field on the wire and in the hash of events.
- **Ticks that are behind.** Only a tick added the grace, and a tick ends only so many games. Until then the move was refused as late, and the standby never sent it again. Challengers can bring that about by timing out together.
  The move now adds its own grace. rules `a_grace_holds_while_the_ticks_are_behind` fails without that.
- **`check`** held a dissection to its deadline without the grace. A history now records it: check `a_dissection_may_be_accepted_after_its_deadline_only_in_a_standbys_grace`.

The archive, stories and `sim`'s checks keep no dissection's deadline, and a mirror runs the rules. The test that now expects `Accepted` for `Lodged` also plays the answer out, so it is stricter. The pledge was only read.

## Two standbys with one key

**Fix.** The judge cannot refuse the second server that names a key, since a stranger could then take the key first. So a standby that its server has named **pledges** itself, by naming that server in return.
Another standby with the key finds the pledge, and refuses to start or stops. The pledge binds while its server names the key. A key that sells is refused too. No rule has changed.

**Test.** tollgate `of_two_standbys_that_share_a_key_the_second_stops_and_a_stranger_can_stop_neither` fails without it.

**Cost.** A standby makes two more queries every two seconds. If a server's key is lost, its standby's key cannot be used for another server. Only `tollgate standby` pledges; the library does not.

The older guards were each seen to fail with their fix taken out: `a_standby_refuses_to_start_for_two_servers`, the test of `StandbyDefending`, `an_answer_is_given_the_standbys_allowance_only_once`
and `an_accomplices_takeover_gives_a_cheater_no_more`.

## A review of the grace

**A replaced standby's lie took the grace from its successor.** Whatever was lodged counted at the server's deadline, though the new standby had been told that it had longer. So a right answer could fall while an honest standby was away for under half an allowance.
Now only the present standby's dissection ends a move at its deadline. An earlier one's counts at the end of the grace, in place of the forfeit. rules `what_an_old_standby_has_lodged_does_not_take_the_grace` failed without that.

**Random play held.** In `a_standby_is_never_late_however_its_server_has_spent`, a server is late at random and then lost, while three challengers scatter over up to 99 answers. The standby takes any move that the advocate's scheduler would allow.
No answer fell in 1,500 seeds, of which CI runs 100. With the standby away half as long again, 88 of 600 seeds lose one. It does not notice an order that ignores the grace.

**`check` had become weaker than it need be.** It took the judge's word for a grace of any length, and let a dissection be lodged in one. It now holds a grace to half an allowance, and lodging to the deadline.
Its test has both cases, which failed before. That test now also gives its history an allowance to match its grace.

**The model `Relief` is as strict.** Its order is the standby's own, and its speed, its absence and its assertions did not change.

player `a_move_with_a_grace_waits` and check `a_dissection_may_be_accepted_after_its_deadline` were each seen to fail with their fix taken out.

A second review read the change for a replaced standby, and found no fault. A grace is added only once, and what the old standby has lodged still takes the place of a forfeit.
