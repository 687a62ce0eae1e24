# L28: a restored disk that joined a living judge was whole before it had caught up

**Fixed.**

**Found by** a tester of the operator's tools, as a lead. A test then showed it.

**How it showed.** Three replicas acknowledged a write. One lost its disk, and was started on a restored backup. Before it had caught up, the other two lost theirs. The judge went on without the write, and asked for no salvage.

**Cause.** A newly restored disk that met three whole ones was marked whole at once. It then counted as one of the three that must hold every entry.

**Fix.** It is marked blank, like any copy, and is whole once it has caught up.

**Test.** judge `a_restored_disk_that_joins_a_living_judge_is_not_whole_before_it_has_caught_up` fails without the fix.

**Cost.** None.
