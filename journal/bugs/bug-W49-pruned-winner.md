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

## The fix took back a verdict after a second gap

**How it showed.** A mirror had copied an overturned answer with its whole game. After a second gap and a pruning, the explorer said that the game's outcome was unknown. A tester found it.

**Cause.** A gap has every answer from the oldest pending one copied again, and each that had been pruned since was marked so.

**Fix.** An answer that an earlier copy found settled is not marked. Its row shows that: it is settled, with no time. Only a copy now writes such a row.

**Tests.** `a_game_that_was_copied_whole_keeps_its_winner_through_a_second_gap` failed without it.
`a_game_that_was_pruned_in_a_gap_has_no_winner_though_a_move_was_not_yet_written` guards the rule that only a copy writes such a row.

**Cost.** One more read for each pruned answer that is copied.
