# B297: an upgrade's old judge inherited the variable that opens it to parties

**Found by** an independent test of the operator's tools.

**How it showed.** With `TOLLGATE_JUDGE_BIND` set, as in a container, the old judge sold answers during the upgrade. The upgrade then refused to go on, and lost nothing.

**Cause.** The upgrade leaves `--bind` out, and passed its whole environment on.

**Fix.** The old replicas inherit no `TOLLGATE_JUDGE_` variable, and so no settings file either.

**Test.** tollgate `the_old_judge_does_not_inherit_the_variable_that_would_open_it_to_parties` failed without it.
