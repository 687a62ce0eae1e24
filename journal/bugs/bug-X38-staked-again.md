# X38: a watcher's restart staked again what had been unstaked

Fixed. No credits were lost.

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A watcher's key had fewer credits than its `--stake`. A confirmed `unstake` was staked again in full at the next start, in 3 of 3 runs. The guide promises otherwise.

**Cause.** A start staked its whole balance, up to the limit, and what was unstaked is in the balance. Only a limit that had been reached kept it out.

**The fix.** With `--stake`, a watcher or a standby leaves as many credits in its balance as it has ever unstaked.

**Test.** tollgate `a_restarted_watcher_leaves_out_what_was_taken_out_though_its_limit_is_not_reached` fails without the fix.

**Cost.** The judge keeps only totals. So that many credits stay out even if those that were unstaked have since been spent, or staked by hand. After `unstake --all`, a higher `--stake` alone no longer bonds the key again, unless it has other credits. `tollgate stake` does, and `/readyz` says so.
