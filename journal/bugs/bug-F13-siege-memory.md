# F13: a siege of 400,000 games took replicas past 1 GiB

**Found by** an independent test of `36a35853`. Its script has 8,000 right answers, each with 50 false challengers.

**Cause.** This is by reading, and no heap profile was taken. Disputes had a fixed room, which took account of parties'
connections and buffered rows, but not of the caches, the log or the allocator's freed pages.

**Fix.** The replica keeps its whole process to a [budget](../decisions/memory-budget.md).

**Test.** `disputes_make_way_for_whatever_else_the_process_holds_and_get_their_room_back` covers the schedule. It uses
a new function, so it could not be run on the old code.

**The script.** On a machine with a load of 200 to 470, all five replicas came to hold 399,938 open games. Their peaks
stopped at 812 to 816 MiB, and the memory of disputes fell from 236 to 177 MiB. The games had not ended in the script's
280 s, so it gave no verdict. A copy that waits for 900 s passed, at a load of 170 to 300. All games had ended after about
520 s. The peaks were 822 to 828 MiB, of which up to 744 were anonymous. Both runs were of a build that also had a
[refill rule](bug-P15-vote-before-catching-up.md) which was not kept.

**Not shown.** The siege's end under a real limit of 1 GiB, memory over a long run, and memory beside a hung disk (Q30).
Disputes cannot make way while the disk hangs, since they must first be saved. The cost in speed was not timed.
