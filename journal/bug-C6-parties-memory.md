# C6: cheap lies filled a watcher's memory, and steered orders a server's

**How it showed.** A watcher grew by 70 KB for each one-token lie with 64 KiB of steering. A server under a budget of 4 MiB took 1,000 such orders.

**Cause.** The scheduler kept the transcript of every accused answer, outside any budget. A sale's room counted only positions. And the budgets came from the machine's memory, whatever the service's limit.

**Fix.** Beyond 64 MiB of transcripts, an answer keeps its own only while it has a duty, and fetches it again for the next. A sale takes room for seven copies of its steering.
The budgets heed `memory.max` of the process's control group and of those above it.

**Tests.** advocate `transcripts_of_lies_that_wait_keep_to_a_budget_and_are_fetched_when_a_move_is_owed` and `the_least_limit_on_a_service_or_on_a_group_above_it_counts`;
adversary `orders_with_long_steering_keep_to_the_memory_for_sales`. The floods on real processes were not run again, and no real `MemoryMax=` was tried.

**Cost.** Past the budget, a move waits for one more read. A server takes fewer heavily steered orders at once.

**What is left.** The transcripts of all moves that are owed are still fetched at once. Each costs an opponent a bond or a collateral, and the party's stake bounds their number:
`transcripts_of_moves_that_are_owed_keep_to_the_budget_too` is expected to fail. A watcher also keeps a few hundred bytes for each lie that waits.

## An independent review

This was by reading alone. A transcript is dropped only when its answer has no duty and none in hand, and the next duty then fetches it. A move that is put off is queued again before that test.

## A second review

The room that is kept apart for one steering was read, and not attacked. The longest run still fits beside the longest steering when it is alone. Steering that does not fit there takes from
the room for runs, and is declined as busy if that is full.
