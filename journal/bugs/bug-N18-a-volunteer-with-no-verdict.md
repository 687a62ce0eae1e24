# N18: a volunteer could have no verdict for a few ticks

**Found by** reading, after [the load on the tree](../decisions/load-on-the-tree.md).

**Cause.** Until a volunteer was released, a read took its verdict from the task that releases it. It looked only at the newest 32 to 64 tasks, and a later contest could bury that one.

**Fix.** A contest that ends with volunteers in play leaves a row with their ending, and reads take it from there. A list in the dispute's own row would have had no bound.

**Cost.** One small row for each such contest, until the operator prunes. A release that is under way at an upgrade has none, so those volunteers show their verdicts a few ticks later.

**Test.** rules `volunteers_keep_their_verdict_while_a_later_contest_buries_their_release`, which plays whole games. It replaces a test of the stack alone.
