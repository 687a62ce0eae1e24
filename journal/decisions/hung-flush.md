# A leader whose flush of payloads hangs

Replaced by [one-decision-on-leadership](one-decision-on-leadership.md), which has its rule.

Its rule is now part of [the one decision](one-decision-on-leadership.md#three-more-reasons-folded-in), and asks the heir about its flushes.

## The problem

The outside check hung only the flushes of the leader's segments, and left its log alone. The leader went on committing ticks, so nothing found it unfit.
But it flushes a claim's payload before it proposes the claim. No claim was acknowledged for the 78 s that the hang lasted, with four sound followers.

## Options

| Option | Result |
|---|---|
| Fall silent, as a leader does that cannot apply entries | Not built. If five disks took 3 s over each flush, all five would be silent most of the time, and games would stop too |
| **Hand over after 2 s, and wait twice as long the next time** | There is always a leader, and five slow disks stop passing the lead around |

Only time in which entries are committed counts. A paused process is therefore not blamed, and a disk that hangs in everything is left to the older checks.

The tests are the judge's `a_leader_whose_flush_of_payloads_hangs_hands_over` and `five_replicas_that_all_flush_payloads_slowly_settle_on_a_leader`. The simulator's kind `hangs` has the fault.
The outside check's `hung-segments` then held, with the seed that had failed.
The heir is not asked about its own flushes. If those hang too, it hands over in its turn.
