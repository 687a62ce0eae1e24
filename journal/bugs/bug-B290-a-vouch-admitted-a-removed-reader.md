# B290: a vouch let a removed reader read again

Closed by [a history that begins closed](../decisions/closed-histories.md), which replaced the bars that are described here.

**Found by** an independent test of the core, on real processes.

**How it showed.** A reader was removed. Three replicas came back on older images, and the operator vouched for them with `--accept-loss`. The reader then read every prompt, and nothing said so.

**Cause.** [B142's fix](bug-B142-restore-admits-a-removed-reader.md) covered the two commands that begin a history. A vouch undoes entries too.

**Fix.** `vouch` first has every replica that answers refuse the removed readers. If the judge then has a leader within 10 s, it makes the removals and bars again. Otherwise it says that the next `vouch` or `wait` will.

**Cost.** With removals on record, a vouch waits up to 3 s for missing replicas, and each but the last waits 10 s for a leader.

**Test.** tollgate `a_vouch_for_old_images_lets_no_removed_reader_back_in` failed without it.

## What an independent test of the fix found

If the lost hosts came back between two vouches, the last was refused as needless, and repeated nothing. A refused vouch now repeats the removals too, if the judge has a leader. So one that is refused with no leader waits 10 s. tollgate `a_last_vouch_that_is_no_longer_needed_still_repeats_removals` shows it.

**What was left.** If the operator then runs nothing more, the removal stays undone, and replicas that have started since do not bar the key. Each vouch says to run `wait`. Only the operator's key can sign the removal, and the judge takes none until it has a leader. Not tried: leaving it signed with the replicas, for the first leader to log.
