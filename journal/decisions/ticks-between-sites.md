# Log time between distant sites

Current.

**A tick holds up the next only once it has had time to come back.** So a round trip's worth of ticks is in flight between sites, and still just one on a single site.

## The problem

One tick was in flight at a time, and added at most 40 ms. With 80 ms between sites, log time [ran at a third to a half of real time](../runs/machines.md).
The remedy was a longer tick, which had to be chosen when the cluster was founded, and which lowers the rate that a bonded party is guaranteed.

## Options

All *reasoned*.

| Option | Verdict |
|---|---|
| A longer tick by default | Divides the guaranteed rate, and so lengthens every deadline in a storm, on one site too |
| Ticks as long as the last commit took | The rules cap a tick, so that no leader can run out a window in one entry. And a batch would be overtaken by a long tick |
| Always up to five ticks in flight | Every stall would cost parties 200 ms, on one site too |
| As many as the last *commit* had room for | A slow disk or slow rules would pass for distance. When they recovered, log time would jump by more than the two ticks that `tollgate check` allows |
| **As many as the *network's* round trip has room for** | Chosen |

The leader pings its followers, and takes the quickest recent round trip to the second nearest as its distance from a quorum. While the oldest tick in flight is
younger than that, its absence says nothing, and another may go. Each still waits for the batches that were admitted before it fell due.

**After a slow tick they go singly again.** With the least credit a party has two batches in flight, and they pay for two ticks. If the rules took half a second over
each round, five ticks would pass in it, and the party would get less than its guaranteed rate. While ticks are prompt, so are answers, and its credit grows to cover the distance.
That is also why distance counts only up to 200 ms.

**What it costs.** Log time is a round trip behind, and what is in flight when a stall begins lands after it. Those ticks count time from before the stall,
unless they were the first after a pause. So a stall costs one step as before, and at worst a round trip more.

## Checked and measured

The model of the ticker now also runs with replicas 50 ms apart. Every earlier property holds as it was, and a new one bounds the log time in flight. That was
6,021,896 states with four waits. The default tests use three. A ticker that overestimates the distance breaks the new property.

On a paused clock with 80 ms between replicas and flushes of 5 ms, log time keeps within 1% of real time, which is a test.
`tollgate load workloads/calm.json --round-trip 80ms` measures it with real processes. In one run on a quiet machine, log time
ran at 1.00 of real time. On one with a load of 150 on 32 cores it ran at 0.59: a commit that takes over 20 to 40 ms more than the network does still loses time.
