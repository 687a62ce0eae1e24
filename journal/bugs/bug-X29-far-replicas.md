# X29: replicas that are 150 ms apart lose their leader again and again

Fixed. It cost time. No entry was lost and no verdict was wrong.

**How it showed.** With two replicas down, a third never got its snapshot from 240 ms away, there and back ([X18](bug-X18-slow-after-a-split.md)).
With real processes 300 ms apart, the judge was slow to serve after restarts. With `--max-tick 1s`, which the operator's guide advised for such hosts, it went through 30 terms, and log time gained one second in 55.

**Found by** a review of X18, and a tester.

**The cause.** A leader's lease ran for 400 ms from the making of the last message that a quorum has answered. When it lapses, the leader is silent for 1.2 s, so that it can be replaced.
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

A third was considered later: to give Raft a clock that runs slow at a distance. Reads rely on that clock, and several replicas share a thread in the simulator, so it was not built either.

**The fix** is in `consensus/raft/lease.rs`, and has two parts.

- The silence after a lapse is no longer `openraft`'s. The replica holds its own appends back, on the same schedule, with a lease of 300 ms plus two round trips, and 400 ms at least. The round trip is the quickest of the last four pings of the farthest peer. Followers' timeouts do not change, so nobody waits longer for a dead leader.
- `openraft` still takes no entry 400 ms after its last acknowledgement. That is why "no silence" alone had failed. So beyond 100 ms, a leader whose log has stood still for 45 ms appends an empty entry. At first it only looked every 50 ms, which left gaps of 100, and reads waited in those.

Single runs on the paused clock again:

| Round trip, ms | 150 | 240 | 300 |
|---|--:|--:|--:|
| First sale after all five restart, s | 1.1 | 2.1 | 4.5 |
| First sale after the leader and a follower are lost, s | 1.1 | 1.6 | 6.3 |
| Pace after either | 1.00 | 0.52 | 0.43 |
| Pace with `--max-tick 1s` | 0.95 to 1.00 | | 1.00 |

No election followed in any of them. The pace beyond 200 ms is the clock's own limit on ticks in flight, and not a lapse. At 300 ms an election can take eight terms, since a candidate's timeout is still 200 to 400 ms. So 150 ms is what the guide supports.

Candidates go by turns after a vote. They did so only beyond 200 ms, and in the simulator three survivors 150 ms apart then split their votes seven times, for 3.7 s. Turns now begin at 50 ms, and are 300 ms apart at 150.

**Other limits that the distance met.**

| Limit | Was | Is |
|---|---|---|
| The round trip that the proposer's pipeline covers | 100 ms, so at 150 a full pipeline made batches wait | As measured, up to 350 ms |
| Appends of one call that are checked, or wait for payloads, side by side | 8 | 32 |
| Rounds in which a replica asks the leader for its reads | One at a time, so a follower's read took up to four round trips | From 50 ms on they overlap, and a read takes under two and a half |
| The window for responses, which carry fetches and refills | 4 MiB | 32 MiB. A refill asks for up to four times as much at a time, by the measured round trip |
| The window for requests | 4 MiB, or 28 MB a second | The same. The log now has only headers, about 1 MB a second at the target. A larger one would let a stolen key fill more of a replica's memory |

HTTP/2's adaptive window was read and not tried: it gives a connection no more than one stream's window, so a follower that paces its appends would block every other call.

**Tests.** judge `with_two_replicas_down_a_snapshot_arrives_from_240_ms_away` and `with_long_ticks_a_leader_stays_240_ms_from_the_others` were expected to fail, and now pass. `distant_replicas_recover_from_a_power_cut_and_then_from_the_loss_of_two` and `a_claim_commits_in_one_round_trip_however_long_its_payload` are new.
