# W3: a follower whose disk hung looked well for good

## How it showed

One follower's `fsync` never returned, from the moment that it began a new log file. Its pulses went on naming the leader, with no lag, and `/readyz` was 200. Its parties stayed, and 2 to 6 right answers of 16 fell.

**Found by** the first survey's review of durability, by hanging a disk.

## Cause

On two cores Raft's runtime has one thread, and that thread hung. The pings and the watch on who leads run there, and the pulses do not. Lag was zero whenever no ping was open.

## The fix

- Lag counts from when the next ping falls due, whether or not it is sent.
- The parties' runtime also checks how long ago Raft last heard a leader, or a quorum. After 800 ms the replica names none. That covers a leader whose disk hangs too.
- `/readyz` fails at a lag of 5 s, and the alert `ReplicaLagging` reads the new gauge `judge_lag_seconds`.

## Tests

`a_follower_that_has_stopped_pinging_lags` and `a_replica_whose_raft_hangs_on_its_disk_names_no_leader`.

## What it costs

A starved follower reports lag up to 100 ms sooner.

## An independent review

The fix was read, and no fault was found. It was not attacked with a run of its own.

A second review took out each half of the fix, and saw its test fail.
