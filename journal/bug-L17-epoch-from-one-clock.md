# L17: one host's clock could take the epoch back

**How it showed.** A judge was restored twice, the second time on a host whose clock was an hour behind. Its epoch fell from 1799215068 to 1799211487. Then one replica was started on its disk from between the two restores.
That disk should stop. Instead it shut out the other four, and after a restart all five asked for a salvage. A salvage takes the log with the highest term, so it would have undone all that was acknowledged since the second restore.

**Found by** a tester of the judge's core, by reading. It was then shown with real processes.

**Cause.** Replicas, parties and mirrors all take the higher epoch for the later. No disk survives to say which came last, so `restore` and `salvage` read one clock, that of the host on which they ran.
A clock that was ahead at the first of them did the same harm as one that was behind at the second. `vouch` reads no clock.

**Fix.** Both need all five replicas anyway, so the epoch is now the middle one of the five hosts' clocks. `restore` only puts the disk past the backup's epoch. Its replica asks the others for the time when it first meets them all, which is before any has a floor. `salvage` asks them itself.
So two clocks may be wrong by any amount, each time.

**Tests.** `a_second_restore_begins_a_later_epoch_though_two_clocks_are_wrong`. No test sets a wrong clock for `salvage`, which shares the code that reads the clocks.

**Cost.** One more kind of call between replicas. `salvage` and a restored replica need peers that know it.

**The fix caused a new bug, which a tester found and which is mended.** A backup that was restored on three or four hosts never took the clocks' epoch, since those disks made each other whole before the fifth host was up.
A newly restored disk is now made whole only by three others that are whole and not newly restored. `a_backup_that_is_restored_on_three_hosts_takes_the_clocks_epoch` shows it.

The same tester found that a replica went by the clock as it was at its start, so one that had since been set right still counted as wrong. It now reads the clock when asked: `an_epoch_goes_by_clocks_that_have_been_set`.

## What is left

Three wrong clocks can still do it, and `a_second_restore_begins_a_later_epoch_though_every_clock_is_behind` is expected to fail. No choice of number can help. Five empty disks, a backup and five clocks that have been set back
are all that the first restore had, so the second cannot know that it is the second. A record in the operator's directory would be lost with the host, or be on another one.

A random name for each restore would at least tell two apart. But it would not say which should stop, and every roster, head and pulse would have to carry it. That was not tried.
