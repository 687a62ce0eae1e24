# B271: some choices of a closed stream ran to their limit

**Found by** an independent test of the gateway. Once, on crowded cores, 4 of 192 choices of closed streams were billed their whole limit.

**Cause.** A choice ends at a hang-up only once its first event has been taken. The stream of several choices took the first choice's at once, and the others' in turn as the connection had room. A close that came before a choice's turn left that choice running.

**Fix.** The first event of every choice is taken before the response begins.

**What is not shown.** This race was found by reading, and shows every time in the test. The run that led to it was not traced, and may have had another cause: a stream begins only once every choice has a token, so on crowded cores an early choice can be whole by then.

**Cost.** None.

**Test.** `a_stream_that_is_closed_at_its_first_event_ends_the_run_of_every_choice`.
