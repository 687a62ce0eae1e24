# N8: of 11,000 streams, 5,628 ended whole (open)

**Found by** a measurement on a starved host: see [the gateway's log](gateway-log.md) and [real traffic](real-traffic.md).

**Cause.** Unknown. [A deadlock on trust](bug-B48-batch-deadlocks-on-trust.md) and [batches that expire whole](bug-B50-batch-expires-whole.md) would each look like this. Both are fixed, but the run has not been repeated.

**Test.** None, since it needs thousands of connections and cores of its own. `testing/bench/streams.py` measures it.
