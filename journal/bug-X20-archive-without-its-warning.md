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

**Tests.** `an_archive_that_is_made_anew_has_all_that_its_stopped_mirror_had_verified` and `it_has_every_account_though_they_take_several_flushes` failed without it.

**Cost.** A stopped mirror does the work of any other at its start, and fails like any other if its log is damaged.
