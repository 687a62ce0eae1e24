# N4: a retry whose first try never arrived gets another call's answer

**Fixed** by [keyless-retries](../decisions/keyless-retries.md). No retry gets a sample that has gone out, so the gateway need not tell the two cases apart. The test below now passes. The rest is history.

**Found** when [SDK retries](../decisions/sdk-retries.md) were designed.

**Cause.** The gateway sees a first try, and then a retry with the same body. It sees the same bytes if the first response was lost, and there the retry must get that answer. No gateway can tell the two apart. An `Idempotency-Key` does.

A try that the gateway has forgotten has the same effect. So a call is now flushed before its order, which costs an SDK's request one more flush, shared with those beside it. That was not timed. The test is `a_call_outlasts_a_power_cut`.
The table's 131,072 calls are a stated limit.

**Test,** expected to fail: `a_retry_whose_first_try_never_arrived_gets_an_answer_of_its_own`.
