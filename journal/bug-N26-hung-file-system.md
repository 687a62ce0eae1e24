# N26: a hung file system holds up a gateway (open)

**Found** by reading, when [API keys](api-keys-and-usage.md) were designed.

**Cause.** The `stat` of the API keys file runs on a thread of the runtime. Flushes of signed tokens and unfinished purchases have no time limit.

A log of purchases that has waited 30 s for its disk now makes the gateway unready, and fails its requests. The rest is unchanged, and no fix was tried.

**No test.** A `stat` hangs only on a file system that a test cannot mount without privileges.
