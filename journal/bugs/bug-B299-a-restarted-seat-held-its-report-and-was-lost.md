# B299: a restarted watcher held its report back, and lost its seat within its allowance

Fixed. It was a fault of the load driver's watchers.

**Found by** the workload `audited-faults`, in [the twentieth check](../runs/twentieth-check.md).

**How it showed.** With an allowance of 10 s, two watchers were killed for 3 s, and six seconds later were cut off for 6 s. Their seats lapsed 3.8 s into the cut. Answers then became final that those seats had not reported past, and the history check broke `finality`. In the run that was read, every wrong answer that was drawn for an audit still fell.

It failed in 3 runs of 3 with this release's last fixes, and in 2 of 2 at `fff57c6f`. It [held at `832ed8cf`](../runs/final-fault-runs.md), when finality did not wait for every seat. `630d404a` was not run.

**Cause.** The workload has only auditors challenge. A watcher's own check still finds each lie, and the player runtime notes it as unchallenged, which holds the seat's report. The driver then dropped the accusation, so the note stayed.
Every seat's report stuck at the first lie, and that spent the allowance which the cut needed. The restart was a wrong guess: watchers that were never killed stuck too. The shipped watcher challenges what it finds.

**Fix.** The driver waives the challenge of a lie that its plan gives to nobody. To pass the accusation on with no challengers worked too, but a watcher that runs as its own process would have challenged it, and so changed the workload.

**Test.** lab `audited_faults_keeps_every_promise` runs the unchanged workload. It needs eight quiet cores, so it is run by name.
It held in 3 runs of 3 at `4e176512`, with `--history`, on eight cores of an idle 32-core EPYC: 2,847 to 2,910 answers, 705 to 719 games, and no forfeit.
