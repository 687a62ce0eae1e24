# X22: after a restart, a request with no key got 422

Fixed.

**How it showed.** A client with no key hung up, and its answer was claimed. The gateway started again after the judge had dropped that answer's tokens.
The next request with the same body got 422, "send a new Idempotency-Key", though it had sent none.

**Found by** a tester of the clients, on real processes.

**The cause.** A start gives each saved purchase five new minutes, so the request was taken for a retry of one that had nothing left to deliver.

**The fix.** A request with no key finishes such a purchase, and goes on to the next saved one or to a new one.

**Test.** gateway `a_request_with_no_key_passes_over_purchases_whose_tokens_are_gone` fails without it. The first case, run again, got its answer.
The test's first form gave the pruning 120 s of wall time, and failed 5 runs of 9 at a load of 360 to 870. It now waits in log time, and passed 20 of 20.

**What it cost.** If the request really was a retry, it now buys a second answer without being told that the first is lost. Before, the 422 told it to buy that.
That included an answer whose audit passed late, until [W45](bug-W45-retry-after-pruning.md) was fixed. A request with a key still gets the 422.
