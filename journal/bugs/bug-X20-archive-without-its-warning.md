# X20: a stopped mirror's new archive said that nothing was wrong

Fixed.

**How it showed.** A mirror had stopped for a deviation. Its archive was removed, and it was started again. It stayed stopped, but the new archive had no deviation, so the explorer's banner would say that it had found none.

**Found by** a tester, as a lead. It was then shown in a test.

**Cause.** The archive was told only at the moment of the finding.

**Fix.** A mirror tells its archive at each start what `deviation.json` holds.

**Test.** mirror `an_archive_that_is_made_anew_still_says_why_its_mirror_has_stopped` failed without it.

**Cost.** One more write at the start of a mirror that has found something.

## The new archive ended at an old checkpoint

**How it showed.** A tester did the same to a mirror that had stopped at a restore. The banner was there, but an overturned answer was pending again, and a final one was missing.

**Cause.** A new archive is copied from the state's last checkpoint, and a stopped mirror ran nothing. So the verified entries after the checkpoint were left out, and so was all that the first flush had no room for.

**Fix.** At each start, a stopped mirror runs its own log as far as it had verified, and flushes until nothing is left to copy. It asks no source for anything.

**Tests.** `an_archive_that_is_made_anew_has_all_that_its_stopped_mirror_had_verified` and `a_new_archive_has_every_account_though_they_take_several_flushes` failed without it.

**Cost.** A stopped mirror does the work of any other at its start, and fails like any other if its log is damaged.

## A mirror that was down during the restore

**How it showed.** A mirror had verified entry 467 and was shut down. After a restore it started, proved the fork and stopped, and now said that it had verified 203. A new archive ended there, and a final answer was pending again. A tester found it.

**Cause.** At a start the log is run again from the last checkpoint. The mirror found the fork on the way, and saved how far it had got by then.

**Fix.** A mirror runs all the log that it started with before it judges the heads that it hears, or stops for a lower epoch. Wrong signatures in that log itself are still charged at once.

**Test.** `a_new_archive_is_complete_though_its_mirror_was_down_during_the_restore` failed without it. The wait before a stop for a lower epoch has no test.

**Cost.** After a start, a fork or a dissenting replica is reported later, by the time that the stored log takes to run.
