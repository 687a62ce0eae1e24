# B142: a restore let a removed reader read again

**Found by** two independent tests of the operator's tools, by reading.

**Cause.** `admit --remove` and `permit --deny` are entries like any other, so a restore or a salvage undid them. Nothing said so.

**Fix.** The operator's directory keeps each with its version, in `removals.json`. `wait` and `salvage` send it again to a judge whose version is lower, and say so. A later admission has a higher version, and stands.

**Rejected.** Putting the removals in the order that begins the history. That would close the moment between the judge's first leader and the command's next call, but the order travels with every heartbeat between replicas.

**What is left.** That moment, and removals that an old copy of the directory or an earlier release made. An independent test has shown the last. By reading, a bar on a key whose account was undone too is repeated only by a `wait` after that key has an account again.

**Test.** tollgate `a_restore_lets_no_reader_or_auditor_back_in_that_the_operator_has_removed`.
