# B281: floods slow log time (open)

**Found by** [floods of batches](../runs/attacks-repeated.md#floods-of-batches) and [of connections](../decisions/bonded-parties-first.md#what-is-left), on real processes.

**How it shows.** Twenty bonded keys that sent forged signatures and hung up left log time 0.54 of its pace, fifty 0.18, and two hundred 0.005. Nobody forfeits, since deadlines are in log time.
One thread accepts about 40,000 connections a second, so strangers who open more should slow it too. That is reasoned from 37,000 at 93% of a core.

**Cause.** A party that has waited 80 ms for a turn at the leader's port runs anyway, so that its moves are read in time. With 200 busy parties the line is longer than that. They then all run beside the task that ticks, whose rounds take far more than the 40 ms that a tick may add.

**Why it stays.** The judge cannot tell a hostile stake's bytes from an honest party's moves until it has read them. To let the clock run meanwhile would charge that party for the judge's slowness.

**A wrong guess.** The simulator was tried first, with 200 such keys and replicas of one real core. Log time kept over a fifth of its pace there. It charges for checks and not for reading, and has no turns at a port.

**Tests.** They run the port's scheduler on a paused clock, beside a stand-in for the tick. listener `log_time_keeps_its_pace_beside_20_heavy_parties` passes.
`log_time_keeps_its_pace_beside_200_heavy_parties` is expected to fail, and keeps 38%. The flood of connections has no test, since it is a rate of the kernel's.
