# B292: a backup that lacked tokens replaced their only copy

**Found by** an independent test of the operator's tools.

**How it showed.** Every replica lost its tokens. The next backup to the usual name said that it lacked ten answers' tokens, and replaced the file that had them.

**Cause.** The check of the earlier file compared only the two logs.

**Fix.** If the new backup lacks any tokens, the command reads the earlier one, and keeps it if it has any of those.

**Rejected.** Refusing whenever tokens are lost. A nightly job would then fail on every name until those answers had expired.

**Cost.** One read of the earlier backup, only while the judge has lost tokens.

**Test.** tollgate `a_backup_that_lacks_tokens_replaces_none_that_has_them` failed without it.
