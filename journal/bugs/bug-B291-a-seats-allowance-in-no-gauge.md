# B291: a seat's spent allowance was in no gauge

**Found by** an independent test of the core, on real processes.

**How it showed.** A watcher was stopped for 28 s of a 40 s allowance, and owed no move. It then reported 40 s, and no alert fired. A second stop of 27 s lost its seat, and a lie became final.

**Cause.** A seat's reports have an allowance of their own. [B27's fix](bug-B27-a-volunteers-allowance.md) added the volunteer's to the gauge, and missed this one.

**Fix.** `tollgate_allowance_seconds` takes the least of all three. `tollgate_deadline_seconds` counts a report once it is overdue, so a watcher that runs and holds its reports back raises the alerts too.

**Test.** tollgate `a_watcher_that_is_late_with_a_report_shows_its_seats_allowance_spent` failed without it. No test shows the deadline's gauge.
