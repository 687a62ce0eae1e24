# T8: a test's parties could fall silent before their replicas stopped

**Fixed.**

**Found by** CI. door `log_time_goes_on_after_parties_have_failed_over_and_left_while_there_was_no_leader` timed out once, among all the judge's tests. Alone it passed 370 runs of 370.

**Cause.** The test stopped three replicas one after another, on the thread that also runs its parties. While it waited for the first to end, the parties fell silent at the other two, which could save that.
It was then a test of [X19](bug-X19-silence-outlasts-a-goodbye.md), and not of parties that are lost together with their replicas.

With that thread blocked for up to 0.9 s after each stop, one run of 40 failed so, and the replicas' records showed the saved silences. With the same gaps and the thread free, none of 60 did.
The run in CI left no record, so that it had this cause is inferred.

**Fix.** All three are told to stop before the test waits for any. If one has saved a silence all the same, the test sets the scene again, four times at most. A reviewer found that this hid a judge that saves silences wrongly. So it now does so only if its thread was held up for 100 ms, and otherwise fails. In six runs at a load of 150 the longest was 38 ms. What it asserts, and its limit, are as they were. X19 has a test of its own.
