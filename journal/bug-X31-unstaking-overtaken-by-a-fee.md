# X31: `unstake --all` failed among open games, and asked for more stake

Fixed. No credits were lost.

**How it showed.** On a watcher's key, `unstake --all` failed 16 times in 59 with "the signer is not bonded; stake at least 100000 credits first". So did `verify --challenge` once, as it took its stake back.

**Found by** a tester of the promises, on real processes.

**The cause.** A party with anything at risk must keep the least stake. Both commands read the account, and ask for all that is above that, to the credit.
An open game can burn a fee between the reading and the act. The judge then rightly refuses, and the command passed on words that are meant for a new claim or challenge. A new game or claim that locks free stake did the same, with another refusal.

**The fix.** If an unstaking is refused for want of stake and the funds have changed, the command works out its amount again (`raise`). An amount that was given and is no longer free gets "only so many credits can be moved".

If the act may have been sent more than once, another copy may yet be taken, and a second try could move the credits twice. The command then still fails. It says that it may have taken effect, and that less of the stake is free.

**Tests.** tollgate `an_unstaking_that_a_fee_has_overtaken_takes_what_is_then_free` and `an_unstaking_that_may_yet_be_taken_is_not_sent_again_and_asks_for_no_stake` fail without the fix. Their judge is a stand-in.
`an_unstaking_is_not_sent_again_if_no_funds_have_changed` pins the end of the loop.

**Cost.** Two more queries and one more act for each such refusal.
