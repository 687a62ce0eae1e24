# B296: an upgraded mirror mixed two histories (partly open)

**Found by** an independent test of the operator's tools.

**How it showed.** A mirror was upgraded with no `--backup`, after a restore that had undone three of its answers. Three lies got their numbers. The explorer then showed the honest server's answers as overturned, and none of the lies.

**Cause.** Such a mirror starts as a new one, and only its archive remembers. The archive took any later state for the end of a gap, and updated its rows by number.

**Fix.** Whenever a state first reaches the archive's last entry, it must have the archive's last answer under the same number. Otherwise the archive is marked as stopped, and the mirror ends with what to do.

**Rejected.** Keeping the old position, to hold against the snapshot's lineage. An upgrade's state has no lineage of the terms before it.

**Limit.** A restore that undid no claim, or after which the same purchase got that number, is not noticed. The manual says what is checked.

**Test.** archive `a_snapshot_of_a_log_that_lacks_its_last_answer_stops_it_and_changes_no_answer` failed without it.

## What an independent test of the fix found

The mirror noticed nothing until the new log was as long as the old, which is a day for a nightly backup. It was ready meanwhile, and showed undone answers. The archive now also compares the last answer of a state that is behind it, whenever that state has a new one. So it stops at the first sale after the restore. That costs a read of the archive for each entry with a claim, while a restarted mirror catches up.
archive `a_snapshot_of_a_shorter_log_with_other_answers_stops_it` shows it.

**Still open.** Until that sale, the explorer shows the undone answers. `a_snapshot_of_a_shorter_log_with_no_new_answer_stops_it` is expected to fail.
The mirror also exits at each start, where any other restore leaves it running as `stopped`.
