# B27: a volunteer lost its bond inside the allowance that it reported

**Found by** an independent test of disputes, on real processes.

**How it showed.** A watcher that had volunteered was stopped for 25 s, while `tollgate_allowance_seconds` and its last log line said 40. It lost its bond, and the right answer fell.

**Cause.** A volunteer has half an allowance in each game, by design. The gauge and the warning showed its account's, which is for its challenges. A standby's did the same.

**Fix.** Each duty of a volunteer or a standby says what is left of that game's allowance. The gauge shows the least of those and the account's, and is read again at a first enrolment. `tollgate_full_allowance_seconds` is halved with it, or the alert on a spent allowance would fire at each enrolment. The warning at a stop names the half. A standby's `tollgate_deadline_seconds` now shows the moves that it owes, which are on its server's clock.

| Other option | Why not |
|---|---|
| Give a volunteer a whole allowance | Every cheater could stall for two more hours |
| Show a fixed half | It would be wrong again after one absence |

**Wrong turn.** The rules' random play compared a duty with a copy from before its last move, and so skipped a move once the new field had changed. It now compares the other fields.

**What it costs.** A field in `Duty`. A monitored standby, or a watcher with games, reads its duties every 5 s.

**The first case, again.** Its absence is now six tenths of what the gauge shows, in place of 24 s. That still loses the bond on the last release, and no longer does here.

**Tests.** rules `a_volunteer_is_told_what_is_left_of_its_allowance`; market `a_standby_and_a_watcher_that_has_volunteered_report_half_an_allowance`.
