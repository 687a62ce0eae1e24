# N12: a payout could go to a party that did not earn it

**Found by** reading, in [the attack on the tree](../runs/attack-on-the-tree.md). No verdict was wrong, and no honest party lost a bond.

| How it showed | Cause | Fix |
|---|---|---|
| A lost bond went to a player that was out, and not to the honest one that had made the same move | An assertion records only who posted it first | Unless the server has won it, the award waits for the answer's verdict. If the poster has lost and its side has won, it goes to the finder, or to a defender that has played and not lost |
| An accomplice's timeout forced an audit, and the auditor took the reward of the challenger that won | The auditor was always the finder | The auditor of a forced audit ranks as any challenger does |

The search for such a defender has no bound, so it is deferred work, one player a step. It is made once for an answer. To hand an assertion on to its next backer, in the tree, was rejected: backers are linked only from the newest to the oldest, and tasks that are stored name the poster.

**Cost.** A volunteer is paid at finality, and not as it wins. If the only honest challenger has timed out, an accomplice that is next in line takes the reward from a forced auditor. A cheater could always do that by challenging first.

**Tests.** rules `a_volunteer_is_paid_though_one_that_is_out_made_the_same_move_first`, `a_false_volunteers_bond_goes_to_the_finder_if_the_first_to_beat_it_is_out` and `a_challenger_keeps_its_reward_though_anothers_timeout_forces_an_audit`.

Volunteers pay no fees, so a slow false one buys delay under its price. That pays nobody wrongly, and is now counted under [X8](bug-X8-cheap-delay.md).
