# G18: a second restore kept the first one's list of earlier receipts

**Found by** an independent test of `36a35853`.

**How it showed.** An operator restored a backup of `4071d756`, found a later one, and restored that. `tollgate verify` then called a receipt from between the two false, while the running judge had its answer.

**Cause.** A restore took any `earlier-receipts` in `--dir` for the upgrade's own, and left it. An upgrade had the opposite mistake: it wrote over any list, even one with receipts that its backup lacks.

**Fix.** Both go through `receipts::list`, which compares the new list with those that are there. If one begins with the other, the longer stays. Otherwise they are of two histories, and the new one becomes `earlier-receipts.2`, and so on. `verify` accepts a receipt that is on any of them.

**Options that were not taken.** To always write over the list would let a trial restore of an old backup shorten the live market's list. To move a list of another history aside would have a trial restore hide the live receipts in the same way. To ask the judge whenever the list lacks a receipt would leave the published file wrong, and would make a forged receipt wait for a judge. None of these was built.

**Tests.** `the_list_of_earlier_receipts_is_that_of_the_latest_backup_in_whichever_order_two_are_restored` and `the_list_of_another_history_is_kept_and_hides_no_receipt_of_this_one`. Both failed without the fix.

**Cost.** A restore of an old backup now always writes a draft of the list, at 16 bytes an answer, and reads it again.
