# W17: a party whose weights had gone bad went on staking

**How it showed.** 64 bytes of the cached smollm2 were changed under a running process. A server sold three wrong answers in a row, and a watcher challenged every right one. Both said `ready`.

**Cause.** The weights are a map of a file that was hashed only at the start, and a loss was only logged.

**Fix.** A server, standby or watcher hashes its weights again after any loss. If they have changed it exits with an error, and the next start imports them anew and takes up its games.
If the loss can only be its own doing, it also stakes nothing more, plays out what is open, and says so in `/readyz`:
- a watcher, after a game lost on a step or a refused proof;
- a server, after an answer that this process claimed falls on a step, unless a standby can have taken it over.

**Tests.** tollgate `a_server_whose_answer_falls_on_a_step_stops_selling_and_goes_on_defending`, `a_watcher_that_loses_a_game_on_a_step_challenges_nothing_more` and
`each_doubt_has_the_weights_hashed_until_they_are_found_to_have_changed`. The first two failed without the fix. No test in CI changes a real file of weights. By hand, with smollm2, the watcher and the server each lost once and then stopped.

**Cost.** After losses, hashing takes up to a twentieth of the time. A role whose weights have changed stays down unless a supervisor starts it.

**What is left.** A party learns of bad weights only by losing once. One that has become too slow is not found out: `a_watcher_that_has_become_too_slow_starts_no_new_game` is expected to fail.
A timeout alone does not show slowness, since an absence ends the same way, and a watcher that stopped for it could be disarmed.

## An independent review

**The fix could stop a sound watcher.** One that exits for its weights leaves games on right answers. The next process has good weights, plays those out, loses one on a step, and then challenged nothing.
Now only a loss on an answer that this process has accused, or that was claimed since its start, stops its challenges. `a_watcher_that_loses_a_game_from_before_its_start_goes_on_challenging` failed before that.
`a_watcher_that_loses_a_game_on_a_step_challenges_nothing_more` had used just such a game. It now loses one that begins after the start, and asserts what it did.

By reading, no opponent can make a sound watcher lose on a step. A lying standby could stop its server's sales only by keeping a game open until half of the server's allowance has grown back, which takes 50 allowances.

## A second review

By reading only. No way was found for a faulty process to escape on a game of its own. But a sound one may still be stopped in one case: the earlier process picked wrongly in a game on a true lie,
and this one accuses that lie too, so that the loss counts as its own. `/readyz` then says so, and a restart cures it. The start also makes one more read before it plays, which adds to [X7](bug-X7-slow-start-in-a-flood.md).
