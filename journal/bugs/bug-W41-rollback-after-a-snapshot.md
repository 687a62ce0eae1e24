# W41: a mirror that had just taken a snapshot missed a rollback

**How it showed.** The judge was lost within a second of a mirror's first snapshot, and restored from an older backup. The mirror heard all five sign the shorter log, and stayed ready. Its archive showed answers that the judge denied.

**Found by** a tester of the operator's tools.

**Cause.** A mirror held a suspect head only against the signed heads in its own log. Just after a snapshot that log has none, so it dropped the head unreported.

**Fix.** It also holds the head against that of its base, which three replicas have signed with the snapshot. The evidence is those signatures and the head's (`Charge::ForkFromSnapshot`). Its `kind` is `fork` or `restore`, as before.

**Test.** In mirror, `a_rollback_is_caught_by_a_mirror_that_has_nothing_but_a_snapshot`, within an epoch and across one.

**Cost.** Evidence has a fifth form, which an earlier `verify` rejects. Files of the other four are unchanged.
