# N26: a hung file system holds up a gateway (partly open)

**Found** by reading, when [API keys](api-keys-and-usage.md) were designed.

**Cause.** The `stat` of the API keys file ran on a thread of the runtime. Flushes of signed tokens and unfinished purchases have no time limit.

**Fixed.** A log of purchases that has waited 30 s for its disk makes the gateway unready, and fails its requests. Every look at the API keys file is on a thread that may block, and a request waits a second for it at most.
That costs each request a change of thread, which was not timed. It has no test, since a `stat` hangs only on a file system that a test cannot mount without privileges. A hang-up's note waits a second at most too.

**Still open.** A cache that hangs holds up requests with no key for as long as it lasts, and so does the flush of a stream's signed tokens. No fix was tried. `a_request_with_no_key_gets_a_response_though_the_cache_hangs` is expected to fail.
