# W28: a party that reaches only followers has no guaranteed rate

Open. No fix has been tried.

**How it showed.** On an older design, followers that were kept busy held a party to [a quarter of its rate](storm-second-pass.md#moves-by-way-of-followers-built-and-taken-out). Moves have gone to the leader since.
A party that cannot reach the leader still has only the followers. Its deadlines count on the whole rate, so in a siege it can spend its allowance, and then lose. That breaks promises 29 and 32.
The test shows the clock running. No forfeit has been staged.

**Cause.** Log time waits for the batches that the leader has read, and knows nothing of a follower's queues.

**To try.** Each follower could say in its soundings for which keys it is behind. One sick follower must not stop the clock, so the leader would wait only if several say so, or only within a reserve.

**Test.** judge `log_time_waits_for_the_moves_of_a_party_that_reaches_only_followers` is expected to fail.
