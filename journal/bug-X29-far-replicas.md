# X29: replicas that are 150 ms apart lose their leader again and again

Open. It costs time. No entry was lost and no verdict was wrong.

**How it showed.** With two replicas down, a third never got its snapshot from 240 ms away, there and back ([X18](bug-X18-slow-after-a-split.md)).
With real processes 300 ms apart, the judge was slow to serve after restarts. With `--max-tick 1s`, which the operator's guide advised for such hosts, it went through 30 terms, and log time gained one second in 55.

**Found by** a review of X18, and a tester.

**The cause.** A leader's lease runs for 400 ms from the making of the last message that a quorum has answered. When it lapses, the leader is silent for 1.2 s, so that it can be replaced.
`openraft` accepts a late answer to a heartbeat, but it has only one in flight to each follower, and the next may have been made 100 ms before it is sent.
So heartbeats hold the lease only while two round trips and 100 ms fit in 400 ms. Entries renew it too, and several of those can be in flight.
That hides the fault until entries stop: while a quorum waits for a snapshot, or between long ticks.

These are single runs on the paused clock, with every pair of replicas equally far apart. A pace is log time over real time.

| Round trip, ms | 80 | 140 | 180 | 240 | 300 |
|---|--:|--:|--:|--:|--:|
| First sale when two are down and one needs a snapshot, s | 0.6 | 1.0 | none in 40 | none | none |
| First sale after all five restart, s | 1.1 | 1.2 | 1.4 | 4.3 | 2.7 |
| Pace after that | 0.98 | 0.97 | 0.97 | 0.46 | 0.31 |
| Pace with `--max-tick 1s` and no fault | 1.00 | 1.00 | 0.63 | 0.00 | 0.03 |

The snapshot came at 145, 155 and 160 ms, and not at 150. Jitter lowers the limit: on an overloaded machine, real processes 80 ms apart with `--max-tick 1s` went through six terms in 45 s.

**What failed.**

| Tried | Result |
|---|---|
| A heartbeat every 20 ms | It cures 180 ms, and not 240. Two round trips must still fit in the lease. Every judge would send five times as many |
| No silence after a lapse | The snapshot arrives. But with long ticks the pace was 0.23 at 240 ms, and nothing was sold at 300. And nobody would replace a leader that can send but not hear |
| A lease of 800 ms | It cures the snapshot and the long ticks, up to 300 ms. But `openraft` has one setting for the lease and the election timeout, so every judge would wait 1.2 to 1.6 s for a silent leader, where it waits 0.6 to 0.8 |

Two more were not built. To send heartbeats ahead from below `openraft` would credit an answer to a later heartbeat, and reads rely on that time, so they could be stale.
A lease that is chosen at `operator init` should work. It is a new setting, and the judge's other waits would have to follow it.

**Meanwhile.** The operator's guide keeps its promise, says that it does not hold yet, asks for 100 ms at most, and warns against long ticks for distance. That is no fix.

**Tests.** judge `with_two_replicas_down_a_snapshot_arrives_from_240_ms_away` and `with_long_ticks_a_leader_stays_240_ms_from_the_others` are expected to fail. The same two pass at 140 ms.
