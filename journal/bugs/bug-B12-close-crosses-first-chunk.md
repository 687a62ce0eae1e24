# B12: a close that crossed the first chunk paid twice

**Found** by an independent test of the gateway. 70 of 644 clients that had closed with no byte paid for a cut answer and then a whole one. Now 0 of 482 do.

**Cause.** A chunk counted as delivered once the HTTP server had it.

**Fix.** A close acknowledges all that its sender had received. If that is none of the response, the purchase runs to its end for the retry. Waiting for an acknowledgement before abandoning was rejected: a client may read a token and reset without one, and would pay for its whole limit.

**Cost.** Two system calls when a connection ends.

**Test.** `a_stream_whose_first_chunk_crossed_its_clients_close_runs_to_its_end_for_the_retry`.

**The fix first broke something else.** Its look at the closing socket used up a pending reset, which is told only once. The next look saw a close, so a response that its peer had read
before a reset counted as lost. The old test `only_a_response_that_came_after_its_peers_close_counts_as_lost` caught that, and the first look now acts on the reset.
