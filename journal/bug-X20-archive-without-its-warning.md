# X20: a stopped mirror's new archive said that nothing was wrong

Fixed.

**How it showed.** A mirror had stopped for a deviation. Its archive was removed, and it was started again. It stayed stopped, but the new archive had no deviation, so the explorer's banner would say that it had found none.

**Found by** a tester, as a lead. It was then shown in a test.

**Cause.** The archive was told only at the moment of the finding.

**Fix.** A mirror tells its archive at each start what `deviation.json` holds.

**Test.** mirror `an_archive_that_is_made_anew_still_says_why_its_mirror_has_stopped` failed without it.

**Cost.** One more write at the start of a mirror that has found something.
