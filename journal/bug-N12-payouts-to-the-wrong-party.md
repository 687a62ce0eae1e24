# N12: a payout can go to a party that did not earn it (open)

**Found by** reading, in [the attack on the tree](attack-on-the-tree.md). The first two cases below are now shown against the rules. No verdict is wrong in either, and no honest party loses a bond.

| Case | Cause | Expected failure |
|---|---|---|
| A challenger's lost bond goes to a volunteer that is out, and not to the honest one that made the same move | An assertion records only who posted it first | rules `a_volunteer_is_paid_though_one_that_is_out_made_the_same_move_first` |
| An accomplice's timeout forces an audit, and the auditor takes the reward of the challenger that wins | The auditor is always the finder | rules `a_challenger_keeps_its_reward_though_anothers_timeout_forces_an_audit` |
| Rows of volunteers that are never called are free, and a slow false volunteer buys delay under its price | Volunteers pay no fees | None |

**Why it is open.** No fix was tried. To find the first backer that is still in play takes a walk with no bound, so the award would have to be deferred work. To rank a challenger ahead of a forced auditor would let a second accomplice take the reward back.
