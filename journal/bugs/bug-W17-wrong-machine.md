# W17: a party whose weights had gone bad went on staking

**How it showed.** 64 bytes of the cached smollm2 were changed under a running process. A server sold three wrong answers in a row, and a watcher challenged every right one. Both said `ready`.

**Found by** the first survey's review of the honest parties, its reading of the project's own records, and its outside check.

**Cause.** The weights are a map of a file that was hashed only at the start, and a loss was only logged.

**Fix.** A server, standby or watcher hashes its weights again after any loss. If they have changed it exits with an error, and the next start imports them anew and takes up its games.
If the loss can only be its own doing, it also stakes nothing more, plays out what is open, and says so in `/readyz`:
- a watcher, after a game lost on a step or a refused proof;
- a server, after an answer that this process claimed falls on a step, unless a standby can have taken it over.

**Tests.** tollgate `a_server_whose_answer_falls_on_a_step_stops_selling_and_goes_on_defending`, `a_watcher_that_loses_a_game_on_a_step_challenges_nothing_more` and
`each_doubt_has_the_weights_hashed_until_they_are_found_to_have_changed`. The first two failed without the fix. The third failed when the loop was made to end after one hashing. No test in CI changes a real file of weights. By hand, with smollm2, the watcher and the server each lost once and then stopped.

**Cost.** After losses, hashing takes up to a twentieth of the time. A role whose weights have changed stays down unless a supervisor starts it.

**Limits.** A party learns of bad weights only by losing once.

## An independent review

**The fix could stop a sound watcher.** One that exits for its weights leaves games on right answers. The next process has good weights, plays those out, loses one on a step, and then challenged nothing.
Now only a loss on an answer that this process has accused, or that was claimed since its start, stops its challenges. `a_watcher_that_loses_a_game_from_before_its_start_goes_on_challenging` failed before that.
`a_watcher_that_loses_a_game_on_a_step_challenges_nothing_more` had used just such a game. It now loses one that begins after the start, and asserts what it did.

By reading, no opponent can make a sound watcher lose on a step. A lying standby could stop its server's sales only by keeping a game open until half of the server's allowance has grown back, which takes 50 allowances.

## A second review

By reading only. No way was found for a faulty process to escape on a game of its own. But a sound one may still be stopped in one case: the earlier process picked wrongly in a game on a true lie,
and this one accuses that lie too, so that the loss counts as its own. `/readyz` then says so, and a restart cures it. The start also makes one more read before it plays, which adds to [X7](bug-X7-slow-start-in-a-flood.md).

That case was then reproduced, and is fixed. A game that the judge lists at a watcher's start is never its own, and to lose it no longer costs the seat either.
tollgate `a_watcher_that_loses_a_game_on_a_true_lie_that_its_last_process_spoiled_goes_on_challenging` failed without that.

## A party that has become too slow

**How it showed.** A watcher whose workers got no processor lost a game by timeout, and staked on the next.

**Cause.** Speed was measured only at the start. A timeout does not show slowness, since an absence ends the same way. Nor does a low share of the processor, and a watcher that stopped for either would let lies stand.

**Fix.** The scheduler keeps the judge's own sum. While an owed move lacks only a worker, time counts against it, and finished work counts for it at the declared speed.
The party is too slow once a move is behind by half of a response window and half of an allowance. One pause counts for a third of that at most.

- A watcher then leaves its seat, and holds back new challenges and those that wait for stake. It goes on checking and playing.
- A server declines all orders. It also times itself each minute, since all its answers can be challenged at once, and stops after four failed trials in half a minute.
- Both say so in `/readyz`. They start again when no move is late and a trial shows the declared speed. The watcher then sends the challenges that it held back.

**Tests.** adversary `a_watcher_that_has_become_too_slow_starts_no_new_game`, `a_server_that_has_become_too_slow_sells_nothing_and_says_so_until_it_has_recovered` and `stake_that_comes_free_is_not_used_while_the_watcher_is_too_slow`;
advocate `workers_are_late_only_by_being_slower_than_declared_and_not_by_a_backlog_or_a_pause`, `a_fast_spell_buys_no_time` and `an_idle_server_is_found_out_once_it_stays_slow_and_not_for_a_busy_spell`.
The first failed with the finding taken out, and the fourth when a pause counted in full.
By hand, a real server was stopped for 200 ms in every 203. It said that it was too slow, and sold again 1.2 s after it was let go.

**Cost.** A server spends a tenth of a second in each minute on trials, and a large model's are rarer. A lie whose window closes while the watcher is too slow stands, unless another watcher finds it.

**Limits.** What is open when a party slows down may still be lost. A watcher that owes no move does not know that it is slow. A standby takes on nothing by itself, and still measures its speed only at its start.

## A third review

It tried to make a sound party too slow, or to keep it so.

**A watcher could be kept from challenging for a minute after its machine was back.** It rested four times as long as its last trial had taken, and that counted a pause or a wait for a worker.
So one trial that was starved for 15 s cost a minute, which is the whole challenge window of `tollgate up`. A rest is now at most a 32nd of that window, or a second, and no trial is made while a move is late.
advocate `a_trial_that_was_starved_or_paused_does_not_cost_a_watcher_a_window` failed with the old limit. The cost is more trials for a large model under a short window.

These held:
- A watcher with a move waiting was paused for 7 s of log time, with a margin of 4 s, against five replicas. It was not too slow in any of eight runs. The sum would count a pause in full if its news came in many small steps, and that was not seen.
- A real server sold for 150 s to 24 buyers at once on four cores, beside a cheater with 4,162 lies. Neither it nor the watcher left `ready`, and no purchase of 17,511 failed.
- Nor did they in 150 s on cores that were about ten times oversubscribed.

The tests of the slow server, of parked challenges, of the hung worker and of the patrol each failed with its part of the fix taken out.
The rewritten test of the slow watcher still asserts that no second game begins. It and the slow server's passed ten times of ten on that busy machine.

**Limit.** A watcher that has lost most of its speed for good can lower its declaration only once its games are over. Opponents can stall those, and it challenges nothing until then.
