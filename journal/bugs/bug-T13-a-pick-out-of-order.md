# T13: a listing that was older than a challenge ended its game (fixed)

**How it showed.** `a_watcher_works_out_the_picks_of_one_entry_in_the_order_of_their_dissections` failed in one CI run of three, at `b51e46ff`. The dissections were of answers 4, 3, 0, 2 and 1, in one entry. The watcher had picked on 1 before it replayed 0.

**Cause.** It was found by reading, from the fact that the late answer was always 0, the first to be challenged.

1. The tracker is told to challenge 0. Then its feed starts, which puts every game that it has in doubt, and it asks the judge for a listing.
2. The judge lists nothing, since the challenge is not in the log yet.
3. The challenge's acknowledgement overtakes that listing. The game is now in play, and still in doubt.
4. The listing arrives without the game, so the tracker ends it, and the scheduler drops its transcript and trace.

The tracker then challenged again, was told that it had, and went on. So no game was lost. But its pick had to wait for the transcript to be fetched, and the others went first. In a storm, any gap in the feed could cost a watcher the traces of all its challenges on their way.

**Fix.** An acknowledgement takes a game out of doubt, and asks the judge about that answer alone. That reply is later than the challenge, so it can end the game if the game ended in the gap.

| Earlier guess | Result |
|---|---|
| The watcher had not had the acknowledgement of its challenge of 0 | Wrong. With a wait until it knew all six games, 1 of 80 starved runs still put 0 last |
| Its first look at what it owes came late, so it took game 0 for an earlier process's | Wrong. That happened to all six games in 100 of 267 starved runs, and none had a wrong order |

**Test.** `a_listing_that_is_older_than_a_challenge_does_not_end_its_game` plays those four steps. The first test is unchanged.
