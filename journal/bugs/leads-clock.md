# Leads on the clock and on load

The runs are in [the workloads that had failed](../runs/failed-workloads.md).

| Lead | Outcome |
|---|---|
| The tail of 70 s in verdicts under faults | **No bug.** In `peak-faults`, all 3,923 verdicts by a step had come by 70 s of log time. Every later one was a timeout, of 1,974 in all. A third of the lies are defended with `garbage`, which runs the cheater's deadline out. The last was followed move by move |
| A test with a dead leader and three restarted replicas timed out | **No bug.** Repeated on real processes: the three cannot tell that their disks are whole, and wait for the fifth or a `vouch`, as the manual says. `operator status` said so, and a purchase went through 1.1 s after the fifth was started |
| Does a lost quorum spend the budget for outages? | **Only its grace,** of up to 3 s, and the two leases in which the leader has yet to notice. It then counts nobody. judge `a_lost_quorum_spends_no_more_of_the_budget_than_a_grace` |
| A flood of refused many-answer challenges | **No harm shown.** One stake sent them on ten connections for 10 s, naming answers that do not exist: 312,000 a second, against 141,000 singly. Log time kept its pace, and the slowest of 715 purchases took 0.10 s, against 0.09. Rows on a cold disk, and 200 stakes, were not tried |
| A purchase failed while its client opened 3,200 idle connections | **It needs no idle connection.** That test pauses a server for as long as the connections take to open, and passed on quiet cores. With no connections, a purchase survived a pause of 5 s, and got a 503 after 5 to 6 s in pauses of 15 and 40 s. That would explain the two failures on a busy host, which left no detail |
| 471 timeouts of honest watchers in a starved `peak-faults` | **Not reproduced:** none in 299,156 games. The first run had a load of 704, and that was not tried again |
| Starved servers' forfeits, and elections with no fault | **Not reproduced.** No siege or surge with five replicas on one core had either. Their parties were not starved. The other old failures in [T6](bug-T6-untraced-failures.md) were not tried again |
| The leader hung up on an honest party in a crowd | Already traced, in [W12](bug-W12-crowd-starves-a-party.md): it held as much memory as any of the crowd. It was not run again |
| Three failed runs of other carriers | **Cannot be traced.** Their reasons were not kept, and those carriers are not in the product |
