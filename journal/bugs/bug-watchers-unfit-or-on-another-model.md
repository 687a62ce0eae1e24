# Three faults of a watcher that is unfit, or is on another model

**Found by** reading, in an independent test of disputes.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A watcher that was too slow, or had yet to pass its test of fitness, still volunteered | Only challenges were held back | Enrolments wait with the parked challenges, and go out once it is fit | player `a_watcher_that_is_too_slow_volunteers_only_once_it_has_recovered`. The wait at a start has no test of its own |
| A start with the wrong `--model` left the key's seat, and then refused to go on. Lies that waited for the seat became final | It left first, so that no audit could come after the check | It checks both before and after | market `a_watcher_that_refuses_to_start_with_another_model_keeps_its_seat` |
| Every watcher logged an error for each late answer of another model | The feed's news of a late server names no model | It logs that only if it owes a move there | None |

**What it costs.** A watcher that is too slow saves no answer meanwhile. A start that changes model makes one more read.
