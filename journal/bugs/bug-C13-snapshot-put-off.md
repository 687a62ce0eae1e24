# C13: open disputes put every signed snapshot off

Fixed.

**Found by** whoever held [X5](bug-X5-documents-disagree.md#new-bugs)'s contradictions against the code.

**How it showed.** By reading, and then on five replicas in memory. With 4,000 disputes open, a reader that asked for a snapshot got none. So a new mirror could not start, and one that the log had left behind could not go on (promise 155).

**Cause.** The leader ordered a snapshot only while under 4 MiB of open disputes was unsaved, since the checkpoint stops the rules while it saves them. Anyone who kept that many changing put it off for good.

**Fix.** A snapshot is put off for a minute at most.

**Test.** judge `open_disputes_put_a_snapshot_off_for_a_minute_at_most` fails without the fix.

**Cost.** In a storm that lasts for over a minute, the rules may stop once a minute to save every open dispute, if a snapshot is wanted or due. That was not measured on real processes. Each new leader starts the minute again.

**An independent review** read the change and its test, and ran no new attack. A calm moment resets the minute only by letting a snapshot that is due be made.

**A second review** kept two storms of 4,000 disputes open, one after the other. A reader got a whole, signed snapshot in each. The lead was moved 50 s into the second, which made that wait 111 s.
