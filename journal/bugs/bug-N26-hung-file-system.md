# N26: a hung file system holds up a gateway

**Found** by reading, when [API keys](../decisions/api-keys-and-usage.md) were designed.

**Cause.** The `stat` of the API keys file ran on a thread of the runtime. Flushes of signed tokens and unfinished purchases have no time limit.

**Fixed.** A log of purchases that has waited 30 s for its disk makes the gateway unready, and fails its requests. Every look at the API keys file is on a thread that may block, and a request waits a second for it at most.
That costs each request a change of thread, which was not timed. It has no test, since a `stat` hangs only on a file system that a test cannot mount without privileges. A hang-up's note waits a second at most too.

**The cache and the signed tokens.** A request's waits for these now go through a watchdog, which gives up after 30 s. It then refuses further work at once, until the overdue call has returned, so that hung threads do not pile up.
A request with no key gets a 503 (`disk_hung`). A stream holds its tokens back until they are claimed, when they need no proof. A hang-up no longer waits for that flush.

**Rejected.** To go on from memory, as on a disk that fails. A hung cache may hold a peer's purchase, so a retry would pay twice.

**Tests.** `a_request_with_no_key_gets_a_response_though_the_cache_hangs` and `no_work_is_begun_while_some_is_overdue`. No test hangs a stream's flush for 30 s.
