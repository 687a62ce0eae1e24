# N18: a volunteer can have no verdict for a few ticks (open)

**Found by** reading, after [the load on the tree](load-on-the-tree.md). It has not been seen in a whole game.

**Cause.** Until a volunteer is released, a read takes its verdict from the task that releases it. It looks only at the newest 32 to 64 tasks, and a later contest can bury that one.

**Why it is open.** No fix was tried. A read would have to search a stack with no bound, or the dispute's row would have to keep each contest's ending.

**Expected failure.** rules `a_contests_ending_is_known_however_many_tasks_have_come_since`.
