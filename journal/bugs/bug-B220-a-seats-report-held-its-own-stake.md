# B220: a seat's report held the timeouts that would have freed its stake

**Found by** an independent test of disputes, on real processes. It came with the fix for [W25](bug-W25-away-past-the-allowance.md#what-a-timeout-need-not-cost), and was never released.

**How it showed.** A silent cheater sold 150 lies. The only watcher had a seat, found them all, and could afford 105. The cheater missed its deadlines inside the windows, but was timed out only after the other 45 had become final. With no seat, all 150 fell.

**Cause.** One report stood for two things. The seat held it at the first lie that it could not afford, so that this would stay pending. Each timeout waited for that report to pass its call for volunteers, and only a timeout would free any stake.

**Fix.** A new act reports the calls alone, and a timeout waits only for that. A seat sends it while its reports of answers trail. This had been considered for W25, and rejected as a needless act.

To excuse a seat from the calls on answers that it has challenged needs no act. But two poor seats would then hold each other's timeouts, so it was not built.

**Cost.** One more act for each report of a seat that is behind, and 12 bytes for each model. A watcher of your own that does not send it holds timeouts as before.

**Tests.** The model check `frontier::timeouts` has the act. rules `a_seat_that_reports_calls_alone_lets_a_silent_cheater_fall_and_no_lie_become_final`.

That act has since become [the second time of every report](../decisions/reports-with-two-times.md).
