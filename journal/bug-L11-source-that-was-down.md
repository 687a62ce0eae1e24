# L11: a source that was down excuses a later loss

**Open.** An independent review of [L3](bug-L3-advice-that-loses-data.md) showed it in a test.

**How it showed.** After a salvage, the source was killed before it had seen the others catch up. Those three acknowledged a balance of 5,000, and lost their disks again.
The source came back, and a read gave 100, with no command from the operator.

**Cause.** Only the source's own roll call retires its mark, and one marked disk is witness enough.

**Considered, and not tried.** The mark could be ignored beside a longer log. But another survivor may lead while the empty disks catch up, and a power cut would then leave the judge waiting.
The peers could instead record that they have seen three whole disks since the salvage, which changes the reports and the log's format.

**Test.** `a_salvage_whose_source_was_down_meanwhile_excuses_no_later_loss` is expected to fail.
