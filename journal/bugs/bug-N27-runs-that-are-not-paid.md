# N27: a server can do work that is never paid (partly open)

The second case is fixed, since [a claim states its speed](../decisions/a-speed-for-each-claim.md), which no other process can lower. Its test now gives its server measured rates, as every real one has, and passes. The newer process may be slower than those few claims state, and then has the allowance and the undivided part of each deadline. The first case was not tried again.

**Found by** reading, in [claiming what was accepted](../decisions/claiming-what-was-accepted.md#what-was-not-done). In both cases the buyer pays nothing for that run, and orders again.

**A run that outgrows the server's memory is stopped unpaid.** Only its first tokens have room set aside.
No rule of admission cures that. A server cannot foresee where a chat ends. So if it starts two whose contexts do not both fit, they may both need more when it is full, and one must lose its cache.
If it starts only what fits whole, a server with memory for one context sells one chat at a time. Nor can a run wait with its cache on disk, since its buyer leaves after about 10 s of silence.

**Two processes with one key can cost each other their open sales,** if the newer lowers the speed. The older could raise it again, and claim. But the speed cannot then come down while that answer is pending,
and the older cannot know whether the newer, which must defend it, is so fast. That would risk a collateral to save a price, which is under a hundredth of it.

Those are arguments: no fix was built for either.

**Tests.** gateway `a_run_that_has_begun_is_claimed_though_another_holds_the_memory` and `a_sale_is_claimed_though_another_process_with_its_key` are expected to fail.
