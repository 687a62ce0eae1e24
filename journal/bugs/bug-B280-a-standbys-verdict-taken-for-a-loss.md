# B280: the simulator took a standby's verdict for its server's loss

**Found by** [fresh runs of the simulator](../runs/nineteenth-check.md#the-simulator). It was a fault of the check, and was never released.

**How it showed.** At `ff74af77`, seed 1700007146 broke `Fairness`: "the server has lost its own game" by a step. No answer was overturned, though a server's lost step overturns its answer.

**Cause.** No view lists a server's own game, and a standby's game is listed under its server's key. So the check took any verdict under that key for the server's loss, if the view in hand lacked the game.
A view that is delayed on its way can predate the standby's game. That game's verdict, even a win, then counted.

**Fix.** A view of a pending answer is held only against the verdicts that were known when it was asked for. A view of a settled answer lists every game, and is held against all verdicts, as before.
Each run ends by reading every answer once it is settled, so each loss that the old check could see is still seen.

| Rejected | Why |
|---|---|
| To count only losses | A lying standby's loss would still be taken for its server's |
| To count only what was known at the asking, in every view | It would miss a loss that the feed tells of during the last read |

**Tests.** They give the check views and events in a chosen order, since later commits give the seed another run.
`a_standbys_win_is_no_loss_of_the_servers_in_a_view_that_predates_it` failed with the seed's very words, and so did its twin for a standby's loss.
The two named `a_servers_loss_shows` pass before and after.
