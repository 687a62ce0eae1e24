# N4: a retry whose first try never arrived gets another call's answer (open)

**Found** when [SDK retries](sdk-retries.md) were designed.

**Cause.** The gateway sees a first try, and then a retry with the same body. It sees the same bytes if the first response was lost, and there the retry must get that answer. No gateway can tell the two apart. An `Idempotency-Key` does.

The other parts of N4 could be fixed, and have not been tried: the table holds 131,072 calls, and calls are in the cache and are not flushed.

**Test,** expected to fail: `a_retry_whose_first_try_never_arrived_gets_an_answer_of_its_own`.
