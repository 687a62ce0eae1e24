# X31: `unstake --all` failed among open games, and asked for more stake

Fixed. No credits were lost.

**How it showed.** On a watcher's key, `unstake --all` failed 16 times in 59 with "the signer is not bonded; stake at least 100000 credits first". So did `verify --challenge` once, as it took its stake back.

**Found by** a tester of the promises, on real processes.

**The cause.** A party with anything at risk must keep the least stake. Both commands read the account, and ask for all that is above that, to the credit.
An open game can burn a fee between the reading and the act. The judge then rightly refuses, and the command passed on words that are meant for a new claim or challenge. A new game or claim that locks free stake did the same, with another refusal.

**The fix.** If an unstaking is refused for want of stake and the funds have changed, the command works out its amount again (`raise`). An amount that was given and is no longer free gets "only so many credits can be moved".

If the act may have been sent more than once, another copy may yet be taken. The command then tries again only from the same total, since at most one raise from there is ever taken. If the total has moved, it says that it may have taken effect.
A first fix gave up on every such act, and still failed once in 53 commands, among failing replicas.

**Tests.** tollgate `an_unstaking_that_a_fee_has_overtaken_takes_what_is_then_free`, `an_unstaking_that_may_have_been_taken_is_not_sent_again` and
`an_unstaking_is_not_sent_again_if_no_funds_have_changed` fail without the fix. Their judge is a stand-in. In one more run of the tester's case, all 47 commands on that key succeeded.

**Cost.** Two more queries and one more act for each such refusal.

**A challenge that was overtaken.** With two `verify --challenge` at a time on each key, one of 36 that ran to their end had its *challenge* refused in the same words. By reading, the other command took its stake back between this one's staking and its challenge.
No game was open then, so the lie could stand unless the command was run again.

A challenge that is refused for want of stake is now staked for and made again (`enter`). That is only if the free stake has fallen short, or something has been unstaked, since the command staked.
So each try follows from what another has done. At its end the command takes back what it has put in over all its tries.
tollgate `a_challenge_whose_stake_another_command_has_taken_back_is_staked_for_again` fails without that. Its stake is at a real judge, and the challenge is a stand-in. Each further try costs two queries and two acts.
On real processes the race did not come again, in about 65 such commands with the fix and as many without.

**A tester's attack.** About 3,650 commands ran on a selling server's key, most while replicas were killed and paused, and every total was exact. None ended with "may have taken effect", so only a unit test covers that.

## A third command

A tester ran eight commands at a time on one key, and 5 and 9 of 24 still gave up. Another had locked the stake, and a third had made it up again before the first looked.
Any change to what the key has staked or locked now counts as another's doing. `so_is_one_whose_stake_a_third_command_has_made_up_since` fails without that.
