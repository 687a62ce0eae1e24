# Fault runs with mirrors, and twelve forfeits

Every fault and siege workload was run once on each of three builds, after audits, the signed log and the mirror were added. One earlier failure was traced. Two bugs were found on the way.
Runs were *measured* with `--history` on virtual machines of 8 cores, on shared hosts.

## The sets

A set is 23 workloads: `storm-faults`, `peak-faults`, `every-fault`, `every-fault-in-play`, `every-play`, `amnesia`, `surge-faults`, `cold-crowd`, `accomplices`, `last-moment`, `two-faced`, `lost-server`,
`siege`, `siege-capped`, `siege-lost`, `long-siege`, `failover`, `storm-silent`, `storm-stalling`, the three `audited-` ones, and `flood` with `--judge-cores 1`. The builds were release builds.

| Build | Workloads that passed | `sim`, default mix |
|---|---|---|
| `f5a66b9` | 23. Two of them first failed to start, for want of the model's file | 3 of 6,032 failed |
| `d6e4120` with the first fix | 21 | 0 of 6,000 |
| `b0c70a4` with the first fix | 22 | 0 of 6,000 |

No mirror raised an alarm, and each caught up. In the first set none was more than 7 s behind.

- In the second set `audited-faults` and `failover` failed [the rule on clock readings](../decisions/paid-time-is-kept.md#the-clock-readings), and nothing else. Their checks had 22 and 10 readings over 1 ms, and the control loop had 20 and 11.
  `flood` and `long-siege` passed there, though a simulator shared their machines at first.
- In the third set `siege-capped` failed that rule, and nothing else: 18 readings over 1 ms in 32 s, against 5 of the control's in 23 s. None of these three was run again on its build.
- Seeds 910001283, 910004211 and 910012251 had a forfeit by the watcher that has two keys. They look like [a known case](review-of-replaced-tests.md#two-keys-on-one-core), and were not traced one by one.
  With one key, 11,000 runs of `deadlines` had no forfeit. One had [another failure](#a-follower-in-a-minority).

## The twelve forfeits

A run of `peak-faults.json` at a load average of over 100 had twelve watcher timeouts. It left no history. One process played for 50 keys there, and got about 0.45 of a core.
To repeat that, the watchers' process was held to a part of one core by signals.

| Watchers | Part of a core | Runs | With forfeits |
|---|---|--:|--:|
| 50 keys in one process | 0.45 | 4 | 0 |
| 50 keys in one process | 0.3 | 30 | 11 |
| Six processes with one key each | 0.3 each | 3 | 0 |
| The same | 0.15 each | 5 | 0 |

In the runs with forfeits that were looked into, the thread that keeps the docket was starved. Its queue reached 3,000 messages, and it heard the feed up to 40 s late.
Some thirty threads were ready at once, and each ran for 3% of the time at most. That is about half the floor speed (*calculated*).
So those runs were [outside the promise](../../testing/attacks.md) twice: it needs the floor speed on each thread, and one key for each challenger's process. The first run had 50 keys too. Its cause is inferred, not shown.

Two cures were tried in those 30 runs, and dropped, since the collapse came with each: merging bulletins that wait, and one review at a time for each key.

Nearly all of the starved runs also let wrong answers become final, with one key or fifty. The watchers could not check and challenge them all within the 40 s window.
Of 13 runs that ended on whole machines of 2 or 3 cores, most with spinning processes beside them, 3 passed. In six the server forfeited right answers. Those were not traced.

## The first fix

One history showed a bug that needs no second key. A restarted watcher found a lie again before it had heard of its own game on that answer. It then ignored the game until its repeated challenge
had left the queue, had been refused, and had been looked up. A game now plays as soon as the judge shows it. `a_game_that_is_found_on_the_clock_does_not_wait_for_its_challenge` fails without that.

## A follower in a minority

In `sim --kind deadlines --seed 920030374` a wrong answer became final. The leader and one follower had been cut off from the other three, and a watcher had lines to just those two.
The leader soon said that it no longer led. The follower went on naming it most of the time, and reported no lag. So the client kept it as its home, and never heard of the new term.

A client now doubts a follower whose leader has said that it does not lead, and so dials the others. That seed and 850 fresh ones then passed. The sets were not repeated with this fix.

A client with no line to the leader would have learned nothing from that. So a leader with no quorum now says so when a follower pings it, and the follower reports the time since then as lag.
To name no leader would not have done: Raft's probes make the follower name it again and again.

With both changes (`bed68ed`), 3,200 fresh runs of `sim` passed, and ten workloads were run once more: `failover`, `peak-faults`, `every-fault`, `every-fault-in-play`, `storm-faults`, `amnesia`, `audited-faults`,
`flood-transfers`, `accomplices` and `siege`. Nine passed. `peak-faults` failed the rule on clock readings and nothing else, with 6 readings over 1 ms in 46 s against the control's 2 in 31 s. It was not run again.
