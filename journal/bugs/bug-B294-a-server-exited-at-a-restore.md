# B294: a server exited at a restore that undid its account

**Found by** an independent test of the operator's tools.

**How it showed.** A server that had joined after the backup started again at the restore, and exited. With `--standby` it blamed its stake. A watcher in its position waited for credits.

**Cause.** With nothing to defend, any failure to sell ended the process. It also named its standby before it had staked, which needs a bond.

**Fix.** It waits for an account and for enough credits, and its readiness says so. If it is not yet bonded, it names its standby once it has staked.

**Test.** tollgate `a_server_with_a_standby_waits_for_its_account_and_its_credits` failed without it.

An independent test of the fix found that a rich server whose `--stake` was under the least now waited for ever. It exits again: `a_server_that_may_not_stake_enough_does_not_wait_for_credits`.
