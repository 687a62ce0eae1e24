# N14: seats that check nothing can pass a lie (open)

**Found by** reading, in the design of [finality](finality.md).

**How it shows.** Of two seats, one runs with `--share 0` or is false, and the other is away. A lie becomes final as its window closes.

**Cause.** Finality waits for half of the seats, and a report does not say how much was checked.

**Why it is open.** To wait for every seat lets any one dead or hostile seat delay all payments by an allowance, which today's promises rule out. A seat that declares that it checks nothing would mend only the honest case. Neither was tried.

**Expected failure.** rules `a_lie_waits_for_an_absent_seat_though_the_other_reports_without_checking`.
