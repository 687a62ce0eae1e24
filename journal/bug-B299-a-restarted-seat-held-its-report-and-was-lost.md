# B299: a restarted watcher held its report back, and lost its seat within its allowance (open)

**Found by** the workload `audited-faults`, in [the twentieth check](twentieth-check.md).

**How it showed.** With an allowance of 10 s, two watchers were killed for 3 s, and six seconds later were cut off for 6 s. Their seats lapsed 3.8 s into the cut. Answers then became final that those seats had not reported past, and the history check broke `finality`. In the run that was read, every wrong answer that was drawn for an audit still fell.

It failed in 3 runs of 3 with this release's last fixes, and in 2 of 2 at `fff57c6f`. It [held at `832ed8cf`](final-fault-runs.md), when finality did not wait for every seat. `630d404a` was not run.

**Cause.** Partly traced. Between the restart and the cut, both watchers played, passed audits and sent other acts, but their reports stayed at the answers from before the kill. A seat that is behind after an absence holds its report for up to three quarters of its allowance, so the cut had less left than it lasted. What kept their position there for six seconds was not found. It may be the driver's watchers alone, and it may be the cause of [B28](bug-B28-a-restarted-watcher-lost-its-seat.md).

**Fix.** None was tried.

**Test.** lab `audited_faults_keeps_every_promise` runs that workload, and is ignored and expected to fail.
