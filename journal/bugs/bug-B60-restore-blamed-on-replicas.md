# B60: `verify` blamed honest replicas for a restore

**Found by** an independent test of the operator's tools.

**How it showed.** On a mirror's evidence of a restore, `tollgate verify` printed "At fault", and named replicas. The manual says that none did wrong.

**Cause.** Every kind of finding but a forged entry shared one sentence.

**Fix.** A restore names its signers, and says that no replica did wrong if the operator gave the entries up. The evidence shows only a change of epoch, and not the operator's order, so it cannot say more. The mirror's log and the explorer's notice use the same sentence.

**Rejected.** Emptying `at_fault` in the JSON. Programs read that key, and the manual tells them to read `kind` with it.

**Cost.** None.

**Test.** mirror `a_fork_is_blamed_on_its_signers_and_a_restore_is_not`.
