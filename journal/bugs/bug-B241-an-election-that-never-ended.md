# B241: an election that never ended

**Found by** an independent test of the fix of [P15](bug-P15-vote-before-catching-up.md), which made it.

**How it showed.** Two replicas lag past the kept log. All five restart, two on empty disks. The four voters take 500 ms to flush the log, and 40 ms for other files. The judge never served. On the paused clock that held for every flush from 0.5 to 5 s, and for none up to 0.3 s.

**Cause.** A candidate sends its log to a voter that is behind, and a new campaign ends that transfer. Only Raft's lease kept new campaigns off, and that begins with the candidate's first heartbeat. While the voter flushed its vote, the candidate timed out, and its next pre-vote queued up behind that flush. So it was granted just before the first heartbeat came, in every term.

**Fix** (`raft::catch_ups`).

- A voter refuses pre-votes from the moment that it takes a vote which it will hold back. That rests on no timer of its disk. The candidate pings in the vote's own call, and the voter lets rivals campaign after 2 s of silence. At first that [ended the transfer too](bug-B265-a-pause-ended-every-transfer.md).
- A failed snapshot is tried again within the campaign, so the voter stays held. It is given up after 10 s with no gain, twice as long each time. The candidate then stands back for 2 s, since another may reach that voter.
- While a transfer has gained within 20 s, its candidate refuses rivals' pre-votes, and counts no pre-vote of a replica that needs a snapshot itself. So one that keeps restarting ends nobody else's transfer.
- A candidate's snapshot no longer starts its lease as a leader, which could run out before it had won.

All of this only refuses pre-votes, so no vote counts that did not count before.

| Rejected | Why |
|---|---|
| The candidate does not campaign while it sends, which was the first guess | Three replicas that have the log would wait for a laggard's snapshot, or for a hung disk for good |
| Refusing binding votes too | The same |
| Doubling the number of tries. This was built | The time for each try doubles too. A candidate that could send no snapshot kept its voters from one that could for over 600 s |

**Cost.** A frozen candidate holds its voters for 2 s, and not 0.4 s. A snapshot that is still on its way when a quorum elects a leader is begun again, as before.

One run of each on real processes, on a busy machine:

| The log's flush | Before | After |
|---|---|---|
| 0.5 s | Nothing served in 60 s: 161 snapshots, 82 terms | Served after 33 s: 4 snapshots, one campaign |
| 2 s | Not run | Served after 88 s: 3 snapshots, one campaign |

**Tests.** judge `voters_on_slow_disks_get_their_snapshots_and_elect_a_leader`, of whose 24 cases 16 failed, and `a_replica_that_keeps_restarting_ends_no_other_voters_transfer`. The other two in `paused/catch_up.rs` passed before, and show that the hold ends. The simulator has `four_replicas_on_slow_disks_get_the_fifths_state_and_elect_it`.
