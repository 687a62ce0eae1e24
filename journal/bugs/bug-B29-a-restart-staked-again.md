# B29: a restart staked again what had been unstaked

**Found by** an independent test of disputes, on real processes.

**How it showed.** The owner of a watcher with no `--stake` unstaked 8 of its 9 million credits. After a restart all 9 were staked.

**Cause.** A start left unstaked credits in the balance only under a stated limit. A standby shares the code.

**Fix.** It leaves them there in both cases, and still stakes credits that are new.

**Rejected.** To stake only at a first start would leave new credits idle.

**What it costs.** A key that has unstaked everything needs `tollgate stake` before it can watch again. The log says so.

**Test.** party `a_start_with_no_limit_stakes_new_credits_and_none_that_were_unstaked`. The market test `a_restarted_watcher_does_not_stake_again_what_was_taken_out_with_or_without_a_limit` had asserted the old behaviour. The fix first went in without it being run, and it failed until its last figure was corrected.
