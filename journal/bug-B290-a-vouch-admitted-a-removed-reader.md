# B290: a vouch let a removed reader read again

**Found by** an independent test of the core, on real processes.

**How it showed.** A reader was removed. Three replicas came back on older images, and the operator vouched for them with `--accept-loss`. The reader then read every prompt, and nothing said so.

**Cause.** [B142's fix](bug-B142-restore-admits-a-removed-reader.md) covered the two commands that begin a history. A vouch undoes entries too.

**Fix.** `vouch` first has every replica that answers refuse the removed readers. If the judge then has a leader within 10 s, it makes the removals and bars again. Otherwise it says that the next `vouch` or `wait` will.

**Cost.** With removals on record, a vouch waits up to 3 s for missing replicas, and each but the last waits 10 s for a leader.

**Test.** tollgate `a_vouch_for_old_images_lets_no_removed_reader_back_in` failed without it.
