# S1: log time stood for over 5 s after stalls, clock jumps and cuts

**Found by** the simulator, on [fresh seeds](../runs/fresh-seeds.md).

| Case | Seeds | Longest freeze before, ms | After |
|---|---|--:|--:|
| Four replicas wake beside a silent fifth | 1430045443, 1430052816 | Over 5,000 | 4,360 |
| Leaders' clocks jump in turn | 1430041280 | Over 5,000 | 2,640 |
| Jumps, while several parties are down | 1430066568 | 9,640 | 1,840 |
| A quorum needs two snapshots that have no witness | 1430074624 | Over 5,000 | 4,460 |

**The first three had one cause.** A leader's lease aged while the leader did not run, or its clock jumped, or it waited to hear that it had not been replaced. It then fell quiet, though its followers were loyal, and so forced an election and a grace.
In the third, the elections presumably kept log time from passing between the parties' faults, so that those added up to an outage. That was not traced further once the freeze had gone.

**Fix.** The lease does not age in such a gap (`LeaderLease::pass_over_stalls`). It only decides when a leader falls quiet, and no read rests on it.

**Rejected.** A shorter wait than 3 s for the silent replica. It may be the survivor of a salvage, and [the four must hear from it](bug-L26-three-that-wake.md).

**In the fourth,** each follower waited a second for silent witnesses, refused its snapshot, and waited another second for them once the next had come. The second wait now counts from the end of the first, and lasts at least half a second.
The first try at that gained nothing: the check of the snapshot's last head waited a whole second for the same peers, side by side. It now has the same patience.

**Cost.** A witness that has just been silent for a second has half a second to answer, and not a whole one. A leader that is deaf when it wakes keeps its followers for up to one more lease.

**Tests.** sim `log_time_goes_on_while_each_leaders_clock_jumps`, which was an expected failure, and three that replay the seeds: `log_time_soon_goes_on_after_four_replicas_have_stalled_beside_a_silent_one`,
`log_time_keeps_its_pace_through_jumps_of_several_leaders_clocks` and `log_time_soon_goes_on_when_a_quorum_needs_two_snapshots_that_have_no_witness`.
