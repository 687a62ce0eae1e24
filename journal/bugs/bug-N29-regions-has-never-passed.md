# N29: the workload `regions` has never passed (open)

**Found by** going through what the journal admits: [the fleet's runs](../runs/real-fleet.md).

**One cause is fixed.** A follower counted its trip to the leader as waiting. With replicas 150 ms apart, that left 100 ms of 250 before a session's credit shrank. The leader now adds its distance from a quorum to the trip that it reports for a forwarded batch.
The first fix used the follower's own last four pings. On a starved core those took 163 ms between replicas on one machine, so overload passed for distance. The leader's figure is the least of 32.

The test is judge `credit_grows_at_a_distant_follower_after_the_same_wait_as_at_the_leader`.

**Why it is open.** The workload was run once more, in a debug build on ten cores, and failed: a freeze of 31 s, and 22 terms. Leaders were lost even while its 220 processes were starting, before any purchase.
With under 14 cores the replicas have none of their own, and the relays that make the distance share the parties' cores. So round trips probably passed the 400 ms at which [a leader falls quiet](bug-B58-leader-on-a-slow-link.md). That was not measured. It needs a run on a whole quiet machine.

**In a release build** on nine cores, every purchase ended and every lie fell, and only the freeze failed: 10.7 s for 10. [Those cores cannot carry it](../runs/failed-workloads.md#the-regions), and round trips were measured at up to 400 ms. `regions-small` held, with 2.8 s.

**Test.** lab `regions_keeps_every_promise` runs the workload, and is expected to fail on the freeze. It is ignored, since it needs a machine to itself, and has itself not been run.
The leader's main reason was `slow_commits`, with moves waiting, which [T6's expected failure](bug-T6-untraced-failures.md#a-second-tick) shows on a paused clock.

## It has passed

`regions` [held with a history](../runs/proof-at-scale.md#on-one-machine-first) on a quiet 32-core machine at `0222f994`, in one run of `goals.py`. Log time kept 0.82 of its pace through the faults. The test is no longer expected to fail.
