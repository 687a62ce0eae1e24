# T5: checks that cannot fail, and tests that CI never runs

Open. `guaranteed-batch` looks for a refusal that the judge no longer sends. `load` prints its longest freeze of log time, and holds it to nothing.
`sim` has excuses that it does not need, and CI runs none of the ignored fault tests.

**Done so far.** CI runs `bedlam`, a random test of every kind of act against the rules.

**Test.** check `a_move_that_waits_for_seconds_of_log_time_is_caught` is expected to fail.
