# Flushes before a first token

Current. A gateway added about 6 ms to a first token, for a goal of 3. A profile was flat, so the waits were cut.

- **A receipt is noted with no flush.** The next look at the order makes up for a lost note, and its flush queued ahead of the mark.
- **A stream's first signed tokens share the flush of its mark.** With no `Idempotency-Key`, an answer is marked as sent after those are saved and before any byte leaves. Later tokens have flushes of their own. If PostgreSQL crashes between the two writes, the first tokens are evidence only while the gateway lives.
- **The balance is read while the request is parsed.** The reading is still from after the request came.
- **A full gateway refuses before it looks at the keys' file,** which took another thread.

**Measured:** flushes of a streamed answer of one token, by `strace` over 50 requests: 4.06 at `89623a48`, and 2.08 now.

**Not measured:** the time, and the goodput in an overload. No quiet machine was free. Each request now also writes a log line, which works the other way. So the goals of 3 ms and of 90% count as not met, and [N7](bug-N7-overloaded-gateway.md) stays open. `testing/bench/routes.py` and `overload.py` would tell.
