# B191: `real-market` has never passed (open)

**Found by** [the runs with real traffic](../runs/real-traffic.md), in one of which five purchases never ended. Its record was not kept.

Both workloads ran once on nine quiet cores, with a release build of `ff74af77`.

| | `real-market` | `real-market-small` |
|---|---|---|
| Processes of parties | 801, in about 70 GB | 81 |
| Result | Not ended at its limit of 300 s | Every promise held, in 115 s |
| Lies that fell | 272 of 400 | 40 of 40 |
| Purchases that had not ended | 205 | 0 |
| Longest freeze of log time | 62 s | 1.8 s |

**Cause.** Nine cores cannot carry the whole. Its parties alone took 1,961 s of processor time in those 300, with over 700 threads waiting at times. Log time ran at about a tenth of its pace.

No purchase was seen to be stuck. Those that the driver named had been told that the judge was slow or out of reach, with a 503, and it retries those without end.
Their number fell steadily, from 2,391 at 80 s to 205 at the limit. There was no wrong verdict, and no honest forfeit.

**What was done.** The workload is unchanged. `real-market-small` has a tenth of its servers, watchers, rates and storm, and the same users, lengths, fault and limits.

**What stays open.** The whole has not run on a machine that can carry it, and the five purchases of the first run are untraced.
In three runs of [the fleet](../runs/proof-at-scale.md#the-fleet), which has more of everything and is spread over machines, all 1.48 million purchases ended. Each of those runs failed by [a freeze](bug-Y1-freezes-on-separate-machines.md).

**Test.** lab `real_market_keeps_every_promise` runs the workload, and is expected to fail at its limit. It is ignored, since it needs 70 GB, and has itself not been run.
