# N8: of 11,000 streams, 5,628 ended whole

**Found by** a measurement on a starved host: see [the gateway's log](../decisions/gateway-log.md) and [real traffic](../runs/real-traffic.md).

**Cause.** The benchmark asked more of its servers than their orders' lifetimes allow. It keeps streams open by leaving all the servers the scraps of one core, about 10,000 tokens a second.
Its 11,000 streams of 400 tokens then need over seven minutes, and an order lives for about one. Servers used to take them all, and [they expired together](bug-B50-batch-expires-whole.md). That is calculated, since the first run was not kept.

Servers now take only what they can finish. So on nine quiet cores the unchanged benchmark had not opened all its streams after 280 s.

**Fix,** of the benchmark. Its streams have 24 tokens, and it opens them until 10,000 are between their first token and their last. As before, every one must end whole, and the judge must have as many claims.

| The servers' engines had | Tokens | Most open | Ended whole |
|---|--:|--:|---|
| What nine cores left | 144 | 1,163 | All 10,396 |
| One core | 18 | 168 | 29,921. At 1,240 a second, 7,444 more got the 503 of a full intake |
| One core | 72 | 1,537 | All 28,665 |
| One core | 120 | 2,591 | 21,066, and 11,349 got that 503 |
| **The scraps of one core** | **24** | **10,057** | **All 15,640**, in 30 s. The gateway took 2.5 GiB |

These are single runs of `testing/bench/streams.py`, on a release build of `ff74af77` with its disks in memory. No stream that had begun broke in any of them. One more run was spoilt by a full disk.
