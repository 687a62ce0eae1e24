# B15: a retry after `api_keys_unreadable` got an earlier call's answer

**Found** by an independent test of the gateway. The two calls had one body.

**Cause.** The refused try was not noted, so the earlier call was the only one that the retry could belong to.

**Fix.** A suspended key keeps its user and name, and its try is noted as at a full gateway. A try that ends in a 408 has no body to be noted by.

**Cost.** The body of such a try is read.

**Test.** `a_retry_after_a_faulty_keys_file_does_not_get_an_earlier_calls_answer`.
