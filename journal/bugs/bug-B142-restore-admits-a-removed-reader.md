# B142: a restore let a removed reader read again

Closed by [a history that begins closed](../decisions/closed-histories.md), which replaced the bars that are described here.

**Found by** two independent tests of the operator's tools, by reading.

**Cause.** `admit --remove` and `permit --deny` are entries like any other, so a restore or a salvage undid them. Nothing said so.

**Fix.** The operator's directory keeps each with its version, in `removals.json`. `wait` and `salvage` send it again to a judge whose version is lower, and say so. A later admission has a higher version, and stands.

**Rejected.** Putting the removals in the order that begins the history. That would close the moment between the judge's first leader and the command's next call, but the order travels with every heartbeat between replicas.

**Test.** tollgate `a_restore_lets_no_reader_or_auditor_back_in_that_the_operator_has_removed`.

## The moment before the removal is repeated

**Fix.** Before it signs a new history, the command gives all five replicas its signed list (`recovery::removed_readers`). Each refuses a listed key's reads and transactions for as long as its state admits that key at a lower version. Transactions count, because a game that the key began then would let it read that answer afterwards. That was [too much](bug-B251-a-barred-reader-could-not-move.md), and it now refuses only what needs the admission.

**Rejected.** Refusing every reader until the operator has finished. If the command were killed, honest watchers would be kept out while log time ran. Keeping the list in the replica's record, which is written again at every change of the commit mark.

**Cost.** One lookup in memory for each batch and each read of tokens. The list is in memory, so a replica that restarts before the removal has been repeated serves that reader until `wait` has run.

## Removals that were made elsewhere

An independent test showed that a removal by an earlier release stayed undone. `wait` and `backup` now ask a replica for the removed readers, and add them to `removals.json`.

**Test.** tollgate `a_removal_that_was_made_elsewhere_outlasts_a_restore_once_wait_has_run`.

## What was left

If all five disks are lost before this directory has run either command, nothing that takes part in the restore knows of the removal. The backup and the directory are then the same as if it had never been made, so no fix exists. A fix had to ask the operator.

Bars on seats are not learned in this way, and one on a key whose account was undone too is repeated only by a `wait` after that key has an account again. Neither lets anybody read.
