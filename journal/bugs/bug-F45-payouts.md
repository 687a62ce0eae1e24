# F45, F46, Q18, G10, G11: payouts and caps after a restore

Fixed.

**Found by** independent tests of `36a35853`. Q18 was known from the design.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| F45 | With an empty file in place of a lost `redemptions.json`, `--open` passed a shortfall. 3,000 were paid for 2,000 issued | Only the register's redemptions were summed | The shortfall is summed over all that the judge lists |
| | The same mistake, found by reading: with the register lost before a restore, nobody knew of the undone redemptions | The register was the only record | A second file has the register's sum. What neither the register nor the judge accounts for is a shortfall |
| F46 | After `--accept-loss`, `--close` hid a redemption that had been burned | The accepted loss was not remembered | That file has it, for one history. A listing that withholds any says how many |
| Q18 | Each listing read every redemption, and held the operator's directory while the judge was down | No cursor, and one lock | It reads from the register's length on, if the epoch, the last entry and the sum redeemed all fit. Listings lock the key's file |
| G10 | Deposits that the operator repeated gave their issuer its cap back | A restore forgets who issued | In a closed history the operator's deposits count against every issuer |
| G11 | A reward was burned again out of a watcher's least stake, so the revived lie became final | The burn took all free stake | It leaves a bonded party the least stake. The rest is short until the reward is won again |

**Tests.** tollgate `neither_a_lost_register_nor_closing_hides_a_shortfall_or_a_redemption`, and the end of `what_was_paid_is_burned_again_after_a_restore`. The simulator's cashier uses the cursor through restores. rules `a_deposit_that_the_operator_repeats_after_a_restore_counts_against_its_issuers_cap` and `burning_again_leaves_a_watcher_the_stake_to_win_its_reward_again`.

**Cost.** With several issuers, a repeated deposit uses up room under all their caps, which the operator may have to raise. To charge the issuer only when it repeats the payment would be exact, but a thief with its key would not repeat any.
A listing still parses the whole register, and rewrites it if there is anything new. That was not timed.

**What is left.** If both files are lost, and a restore undoes redemptions too, nothing knows of those. The payout job's own cursor then stops it.
