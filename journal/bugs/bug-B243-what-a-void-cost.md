# B243: a void cost a buyer its audit, and a volunteer its bond

**Found by** an independent test of the fix of [N21](bug-N21-salvage-keeps-claims-without-tokens.md), on real processes. The challenger's record was found by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The user paid 10 for an ordered audit that had passed, and `/v1/usage` said 0 | A void did not repay the pass, as every other overturning does | The collateral repays it, so the gateway's figure is right | rules `the_user_of_a_void_answer_pays_nothing_for_an_ordered_audit_that_has_passed` |
| A volunteer that had timed out lost its bond to the challenger | A void counted as a win for the challengers' side | Whoever has timed out has its bond back, on either side | rules `a_volunteer_that_has_timed_out_has_its_bond_back_if_the_answer_is_voided` |
| `tollgate answer` said "The challenger won." The explorer said the like | The same | Both say that the game was undone | tollgate `nobody_wins_a_game_on_an_answer_whose_tokens_are_lost` |
| The challenger's record gained a win | The same | It gains none | rules `a_void_is_no_win_on_a_challengers_record` |

**Rejected.** Leaving the pass with the user, and correcting the gateway. The user would have paid for an audit of a sale that was undone. To take it from the auditor would break the rule that a pass is never taken back.

**Cost.** The server of a void answer pays one replay for an ordered audit that had passed, as it already did for a drawn one. A seat's bond that was lost by a timeout stays lost, as it does whatever the verdict.
On the wire, a void game's verdict still names the challenger's side, with the reason `loss`.
