# W49: after a gap and a pruning, the explorer named a game's loser as its winner

**Fixed.**

**Found by** a tester of the clients.

**How it showed.** A mirror saw a game begin, and was killed. That challenger timed out, another overturned the answer, and the operator pruned it. The mirror came back by a snapshot, and showed that the first challenger had won.
On an answer that had become final, the game stayed "in play".

**Cause.** The archive took a game with no recorded loss for one that was won, or still open.

**Fix.** If an answer was settled in a gap and pruned before it was copied, its games have no verdict, unless they had already been lost by a step. The explorer says that the outcome was pruned.

**Test.** archive `a_game_that_ended_in_a_gap_and_was_pruned_has_no_winner` tries a gap from every entry, and fails without the fix.

**Cost.** A game in the explorer's API has one more field, `is_outcome_unknown`. A game that had timed out before the gap loses its verdict too, since it may have been resumed.

A second tester ran the script again, and the explorer named no winner. The script still fails, since it wants the verdict that was pruned.
