# B59: a mirror that was down lost public texts, and did not say so

The loss remains, and is now reported.

**Found by** an independent test of the operator's tools.

**How it showed.** A mirror of a public market was down for a challenge window and a retention. It caught up with `skipped` at 0 and no gap, and its archive lacked the texts of the answers sold meanwhile.

**Cause.** The log holds no tokens. A mirror fetches them afterwards, and gives one up when three replicas lack it. It did that silently.

**Why the texts cannot be saved.** By then no replica has them, since the judge promises to drop tokens after the retention. It could only wait for mirrors, and anyone may run one, with no key. So any stranger could keep prompts on the judge's disks for ever.

**What changed.** The mirror logs the first answer and the count, and has `texts_missed` in its status and `tollgate_mirror_missed_texts`.
At first that count was lost at a restart, and the archive then looked complete again. The archive now keeps it, in the transaction that gives the texts up.

**Rejected.** A row in the archive's `gaps`. Those are ranges of entries that were not checked, and these were.

**Cost.** None.

**Test.** archive `a_public_text_that_the_judge_has_dropped_is_counted_once_and_for_good`. The first script looks for a row in `gaps`, and still fails. A copy restarts the mirror and reads `texts_missed`.

**No fix exists for a mirror by itself.** The log holds only hashes of the tokens, and the judge must delete the tokens. A mirror that has an upstream could ask that for the texts, if it kept an archive and was up. That would be a new service of the relay, and was not built.

Expected to fail: archive `a_mirror_that_was_down_for_the_retention_has_every_public_text`. It gives the archive the replicas' denial directly.
