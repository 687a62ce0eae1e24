# W13: one key's backlog made another key of the same process late

**How it showed.** In `tollgate sim --seed 910012251`, a watcher with two keys and a core for each lost a game by timeout, and was never cut off.
In `--kind siege --seed 710003680` it lost after three crashes, with 5,743 ms away of an allowance of 6,000.

**Found by** the simulator. The first survey ran both seeds again, and they still failed.

**Cause.** A key's deadlines count only its own moves. The scheduler took all keys' moves in the judge's one order, and left half of the workers to checks.

**Fix.** With 2 to 16 keys, each has a line of its own, and the one that has had the least work done goes next. A move that several owe is still worked out once.
Checks give up their workers while that lets each waiting key have one. `deadlines` has the watcher's second key in every run again. Where the machine lacked the speed for two, that watcher has twice the cores:
two keys can be given two separate backlogs, so no order of work is in time with the speed for one. Sieges are as they were.

**Tests.** advocate `a_key_that_owes_little_does_not_wait_behind_the_backlog_of_another` and `checks_give_up_their_worker_while_two_keys_wait_for_different_moves`.
Both failed with the turns taken out. So does seed 910012251, which passes with them. Seed 710003680 now passes either way, since other changes have altered its run, so it shows nothing.
200 fresh runs of `deadlines` and 80 sieges broke no promise.

**Cost.** A little more work under the scheduler's lock with several keys, which was not measured. Nothing changes for one key.

**What is left.** A deadline allows for the work that one crash loses, and later crashes spend the allowance. The model of the deadline rule shows that with two:
`a_party_that_crashes_twice_within_its_allowance_is_never_late` is expected to fail. No rule can allow for any number, since a party that is killed just before it ends each move looks like a silent cheater.
`sim` could count that work as time cut off. It does not, because that would excuse every siege with two crashes.

## An independent review

The change to `deadlines` eases no run that failed. Runs that had two keys, such as seed 910012251, keep their cores. Only runs that had one key now have two, with twice the cores,
and the other watcher still has one key on the plain machine. That seed and the 99 after it broke no promise. Reading `turns.rs` found no fault.

## Why repeated crashes have no fix

The wish is that a party is never late while its time away fits the allowance, however often it crashes. Compare two parties that owe the same move.

- An honest one is killed again and again, each time just before it would send the move or save its work. It is back almost at once, so its time away stays under the allowance for as long as its opponent likes.
- A cheater does no work, and sends whatever the first sends: reconnections, or reports of crashes and of progress. Progress cannot be checked, since the judge cannot run the model.

The judge sees the same log for both. It must never time out the first, and must time out the second, or its lie stands. A least time for a restart bounds the loss,
but only as a multiple of the allowance, and every cheater would get that multiple too. That is a longer allowance, which the operator can set already.

**Saving a move's work** was tried in the model of the deadline rule, with a checkpoint after every two thirds of the move. The party then survives three crashes, and is late with five:
`saving_the_work_of_a_move_would_allow_for_more_crashes_but_not_for_any_number`. It moves the bound and does not remove it. It was not built, since it would write every trace to a disk that games do not need today.

**What does hold** is now checked in the same model, for three crashes. A party is never late while its time away, and the work that its crashes after the first lose, fit the allowance together:
`a_party_is_never_late_while_its_time_away_and_the_work_of_its_later_crashes_fit_the_allowance`.

## A second review

The argument holds, given promise 21, that stalling buys one allowance. If a restart takes some least time, saved work and a longer hidden allowance would cover any number of crashes, but every cheater could then stall for as long.
So promises 17 and 21 cannot both hold for a party that crashes without limit. The expected failure shows only the smallest case, two crashes. A rule could allow for those, and would then fail at three.

## Three crashes

That no rule allows for any number is no reason to allow for only one: a process that has crashed once often does so again. A deadline now counts the largest move again for each of three crashes.
The later two get half a day at most. Without that limit, `a_slow_seat_holds_an_honest_servers_collateral_for_a_week_a_move_at_most` failed.

The model check is `a_party_that_crashes_three_times_within_its_allowance_is_never_late`. When all its searches had the longer deadlines, three of its planted mistakes went unseen. So the others take that time away again, and have one crash.

**Cost.** A staller gains two replays at floor speed for each move: 21 minutes on a typical 7B answer. For 8,000 of them, `quote` goes from 6.4 to 6.7 hours for a silent cheater, from 15.8 to 17.6 for a staller, and from 29.7 to 33.2 through a standby.
Two tests had held the staller to 17 hours, and now hold it to 18.

**What is left.** More crashes during one move spend the allowance. The expected failure is now `a_party_that_crashes_again_and_again_within_its_allowance_is_never_late`.
