# RF2: keyed streams seemed slow under load

**Found by** [the fleet's runs](../runs/real-fleet.md): a median 16.5 s to the first token, against 0.5 s for a whole purchase.

**Cause.** An independent test under load found the measurement flawed. Every eighth purchase was streamed, and purchases are dealt in turn to eight gateways. So one gateway had all the streams, and the figure compared it with the other seven.

**Fix,** of the driver. It spreads its streams evenly over any number of gateways.

**Measured again,** with `load --shipped` on nine quiet cores, a release build of `ff74af77`, 16 servers, and 150 purchases a second for 20 s. Seven gateways get equal shares even from the old driver. Each ran once.

| Gateways | Streams at | First token of a keyed stream, ms: median, p99 | Whole purchase, ms |
|--:|---|---|---|
| 7 | All | 76, 221 | 72, 383 |
| 8 | One | 50, 178 | 51, 213 |

At one gateway with 300 clients, that independent test measured 1.42 s to the first byte for plain calls, and 1.13 s for keyed streams. So keyed streams are no slower than other calls.

Two runs at 900 a second gave no comparison. The judge shared those cores, log time all but stopped, and about a tenth of all purchases had ended after 50 s.
Why the fleet's one gateway fell behind is unknown, and the fleet has not run again.

**Test.** load `every_share_of_users_streams_an_eighth_of_its_purchases`.
