# T13: a test of a watcher's order of work fails now and then (open)

**How it showed.** `a_watcher_works_out_the_picks_of_one_entry_in_the_order_of_their_dissections` failed in one CI run of three, at `b51e46ff`. The dissections were of answers 4, 3, 0, 2 and 1, in one entry. The watcher had picked on 1 before it replayed 0.

**Cause.** Not traced. Nobody has tried whether `89623a48` does the same.

| Guess | Result |
|---|---|
| The watcher had not had the acknowledgement of its challenge of 0 | Wrong. With a wait until it knew all six games, 1 of 80 starved runs still put 0 last. That wait was not kept |
| Its first look at what it owes came late, so it took game 0 for an earlier process's | Not shown. That happened to all six games in 100 of 267 starved runs, and none of the 267 had a wrong order |

Without that wait, the test showed no wrong order in about 700 further runs, with up to six at once on each core. In 17 of those it failed in another way, whose message was not kept.

**Test.** That test, which is unchanged. No test fails for it every time.
