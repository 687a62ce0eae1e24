# G21: `operator wait` passed on a closed market, away from the operator's key

**Found by** an independent test of `36a35853`.

**How it showed.** After a restore, `operator wait` on a host exited with 0 while log time stood still, so a script took the recovery for done.

**Cause.** One condition asked both whether the market is closed and whether this directory can reopen it. Without the key, a closed market took the branch of an open one.

**Fix.** A closed market is a failure with or without the key. Without it, the command fails once the replicas have caught up, and not at once, so a host's wait does not trip over the moment in which the operator's own `wait --reopen` is at work.

**Test.** `wait_fails_on_a_closed_market_without_the_operators_key_too`. Without the fix, the wait passed.

**Cost.** None.
