# B147: `verify --json` blamed replicas for a restore

**Found by** an independent test of the fix of B60, which had changed only the text.

**Fix.** A finding of a restore has nobody in `at_fault`, and names its `signers`. Its text no longer calls a salvage a restore from a backup.

**Test.** mirror `a_rollback_is_caught_at_its_first_head`, which had asserted the blame.
