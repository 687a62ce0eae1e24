# Failover in a quarter of a second

Current, as a part of [one-decision-on-leadership](one-decision-on-leadership.md).

**Followers replace a leader that answers neither Raft nor a ping, without waiting for Raft's timeouts, which stay as they were.**
The code is `judge::takeover` and `judge::pings`.

## The problem

Receipts stopped for 0.7 to 0.8 s when the leader was killed or paused. The goal is 0.4 s, with no needless election under a flood or between distant sites.
All but some 20 ms of the outage was `openraft`'s timer: a lease of 400 ms, and then 200 to 400 ms at random. With 80 ms between sites the random
part was too narrow as well, and [three elections in three](../runs/machines.md) took two terms.

## Options

| Option | Verdict |
|---|---|
| A lease of 150 ms | *Reasoned*, from the library's source. One setting is both the followers' lease and the leader's. A leader that has no acknowledgement of a message sent within it refuses writes and falls silent. Acknowledgements wait for the followers' disks, so one slow flush would depose it. At 80 ms it would have almost no margin |
| A lease that follows the measured round trip | The library's timeouts cannot change while it runs |
| Campaign when the connection to the leader breaks | Quick after a kill, and no help with a pause or a power cut |
| **A second, quick detector that only fires in the plain case** | Chosen |

## The design

Each follower already pinged its leader ten times a second. The answer comes from memory, so a leader that is busy or waits for a disk still gives it.
A follower finds its leader *gone* when it has had nothing from Raft for 240 ms, and its ping is overdue: by 125 ms and twice the slowest
round trip of the last few seconds. So distance and overload both lengthen the timeout, with no setting.

It then asks the other followers whether they agree, and where their logs end. If two agree and none is ahead of it, it campaigns. The lower number breaks a tie, so
only one stands. Voters would refuse it for the rest of the old leader's lease, but the library waives that for a leader's chosen heir, and the candidate
presents itself as one. That is safe because nothing here relies on a lease: reads are confirmed by a quorum, and the rejoin rule sees an ordinary election.

Everything else is still Raft's to time out, in 0.6 to 0.8 s: a leader that can hear and not send, one whose state hangs, a best candidate that alone hears the leader.

## Measured

`tollgate load workloads/failover.json` kills the leader three times and pauses it three times. Each row is one run, and its outage is the longest of the six.

| Machine | Outage, s | Terms for six faults |
|---|--:|--:|
| 32 cores, little other work | 0.27 | 6 |
| The same, once clients kept a single connection | 0.27 | 6 |
| The same as the first, with `--round-trip 80ms` | 0.95 | 6 |
| Shared, at a load of 70: six kills; six pauses | 0.30; 0.28 | 6; 6 |
| Shared, at a load of 150, twice | 0.69, 0.81 | 6, 6 |
| The same with `--round-trip 80ms` | 1.69 | 7 |

At 80 ms the outage was 1.5 to 1.8 s before, on separate machines. A receipt alone takes three round trips there.

On the quiet machine there was no needless election: not in `calm.json` at 80 ms, nor in four floods with all five replicas on one core. At a load of 150, `calm.json` at 80 ms had one.
It was not traced to either timer.
