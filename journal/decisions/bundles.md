# Bundles: a beat's batches are checked, sent and answered together

**Current.** It replaces the forwarding of single batches, and the riders of [carrier](carrier.md). The code is `turns.rs`,
`bundles.rs` and `followers.rs` in `judge/src/admission`, and `judge/src/payloads/inbox.rs`. [The beat](beat.md) has
changed since.

## The problem

At 2,300 claims a second a claim cost each replica about 620 us, and two thirds of that moved it alone between tasks, threads
and sockets. It had a task, a place on the signature threads, a message to the leader and one back, often a push to four peers,
and a share of about 0.27 flushes. A throwaway judge with the same checks, which handled a beat's claims together, took 12,500 a
second on two cores, and 260 us a claim at 2,300. That is the roofline: signatures, hashing, TLS and the disk leave no more.

## The design

| Stage | Before | Now |
|---|---|---|
| A party's batch | A task of its own | A record in a fair queue. It becomes a task only to wait for a quota or a read of the state |
| Its check | A job for each batch, though a thread took up to 24 signatures | A *turn* takes all that waits, up to about a millisecond. The next waits for a beat of 3 to 4 ms |
| To the leader | A message each way for each batch | A message for each turn, and one back for each entry |
| Short payloads | Rode to the leader and on with its appends, so an entry waited for three flushes in a row | Pushed with the long ones, in a message for each turn and peer |
| Peers' payloads | A job and a write for each push | One job and one flush for all peers', when an entry needs any of them |
| Receipts | Each batch waited for the certificate | One task for each entry |
| Threads for checks | Three pools | One. Only one turn waits there at a time, so a flood is never far ahead of an entry |

A batch with a deadline waits for no beat, and closes its turn. Each lane has a window of its own to the leader. Hanging up still
takes a batch out of whichever queue it is in. Every replica checks every signature and payload, and flushes before it appends.

Three choices differ from the throwaway judge. None was measured against its alternative.

- **Only the leader is sent the batches.** A follower verifies their signatures when the entry comes. At 2,300 a second a bundle has
  about five signatures and an entry over a dozen new ones, so that fills the verifier's lanes better. It also keeps a storm's
  moves from crossing a link twice, once in a bundle and once in an append. It costs a commit about 0.2 ms (calculated).
- **Payloads keep a connection of their own,** so the leader gets two messages for a turn. One claim can have 280 KB, and no move
  should wait behind that.
- **A push leaves out a repeated prefix only from 32 KiB up,** not 4. Each costs a read on all five replicas.

## Measured

Three runs each, by turns, on a 32-core machine with two cores for a replica, `--untimed`. The workloads were shortened: 16 s of
`watchers-4000`, 12 s of 13,000 claims a second, and a `storm-brief` that buys for 10 s. Parties still spoke gRPC. Both sides were built
with `CARGO_PROFILE_RELEASE_LTO=off`, which turned out to slow the signature code fivefold, so only the comparison means anything.
The host took processor time from the first two runs before the change and the first after it, so the last figures of each cell are the
ones to trust.

| | Before, `8e4de60a` | With bundles |
|---|--:|--:|
| `watchers-4000`: receipt p50, ms | 428, 126, 50 | 69, 31, 33 |
| Its p99 | 10,270, 638, 526 | 333, 150, 117 |
| Its busiest replica's cores | 1.55, 1.74, 1.78 | 1.63, 1.71, 1.68 |
| Claims a second under overload, in the best 6 s | 5,203, 6,650, 7,434 | 6,031, 8,121, 7,742 |
| The least pace of log time there | 0.36, 0.59, 0.70 | 0.53, 0.78, 0.79 |
| The storm's verdict p99, s | 2.77, 2.13, 1.96 | 3.01, 2.05, 1.99 |
| Its median purchase, ms | 59, 21.0, 21.9 | 36, 24.0, 24.4 |

So the tail fell to a quarter, the limit rose by under a tenth, the storm is unchanged, and **a purchase at 230 a second got 3 ms slower.**

## What I had wrong

- **I expected the processor time to halve. It fell by 5%.** What a claim no longer costs went into twice as many entries: 267 a second,
  against 135 in a disturbed run before. The leader's `consensus` thread then took 580 ms a second, or about 2 ms for each entry. An
  entry means about 36 messages at the leader whatever it holds: appends, news of the commit, their acknowledgements, bundles, pushes,
  fates and receipts' signatures. Slow stages had been batching by accident. The beat must limit *entries*.
- **A fixed beat is wrong at both ends.** It delays bursts at a quiet judge, which has time to spare, and is too short for a busy one.
- **One beat made two entries.** The leader admits each follower's claims as their payloads are flushed. Those that an earlier flush had
  covered went at once, and the rest a flush later. A test that counts entries found that; one that counted flushes had passed.
- **The storm's bytes are not what its Raft thread costs.** It ran 140 entries a second at 370 ms a second, of which TLS and copying
  were a tenth. So appends by reference to bundles were not built.
- **Pushing short payloads opened a call that had been rare.** It is idle between claims, and outlived a replica that a test had stopped
  inside its process. `a_replica_that_was_pushed_while_its_clock_was_ahead_comes_back_with_an_empty_disk` then failed in about a third of
  its runs, with the successor shut out. Ending the call at a stop cured that in 64 runs of 64. The likely way is that a reply showed a peer the
  stopped process's later date, but that message was not traced.

## Two further steps

Both were built and measured on `e58c68f4`. The second is a patch that applies to `f8baba72` with the first, which `0efbbdc5` has as `journal/bundles-beat.patch`.

The first beat, since replaced by [one that all replicas share](beat.md), let the beat follow the rate of claims in the log: none up to 500 a second, and 6 ms from 2,000.
Ticks and reads go with a beat's entry, a turn's claims make one entry, and the window of claims follows the distance. On a paused
clock, 3,000 claims a second then make one flush and at most one and a half entries in 6 ms.

It once broke the simulator's crowd seed 207, only by shifting the schedule: that run has eight claims, and so no beat.

[bundles-framed-links.patch](bundles-framed-links.patch) carries all calls between replicas but snapshots and refills on plain frames, with one
task for each connection, and reads 128 KiB at a time where TLS asks for 4. It adds about 780 lines, and gRPC must stay for the operator and
for telling releases apart. Its unit tests and the fault tests on real processes have not been run, and it has no fuzz target.

Three runs each on a quiet 32-core machine, built with `CARGO_PROFILE_RELEASE_LTO=false`, with parties on frames. The load is 12 s of
`watchers-4000`. Processor time is the kernel's count for 5 s of it, with `perf` sampling the two replicas shown.

| | `e58c68f4` | With the beat | With framed links too |
|---|--:|--:|--:|
| Entries a second | 332, 325, 313 | 150, 147, 148 | 148, 148, 148 |
| The leader's cores | 1.35, 1.39, 1.42 | 1.03, 1.01, 0.95 | 0.95, 1.02, 1.01 |
| Its `consensus` thread, ms a second | 614, 628, 629 | 427, 421, 403 | 362, 380, 383 |
| One follower's cores | 1.26, 1.30, 1.33 | 1.10, 1.09, 1.05 | 1.04, 1.12, 1.27 |
| Receipt p50, ms | 19.1, 19.5, 20.4 | 22.4, 21.9, 21.2 | 21.6, 22.4, 22.0 |
| Its p99 | 55, 43, 51 | 50, 42, 49 | 48, 38, 52 |
| The shortened `storm-brief`: verdict p99, s | 1.15, 1.39, 1.17 | Not run | 1.41, 1.25, 1.20 |
| Its median purchase, ms | 22.8, 23.3, 23.0 | Not run | 23.3, 21.1, 20.6 |

**The beat saves the leader 28% and a follower 17%, for 2 ms more at the median, and went in.** Framed links save a tenth of one
thread, which is within the noise of a whole replica. That does not pay for a second transport.

## What stands in the way

The goal is 0.8 cores at 2,300 claims a second, and both patches leave 1.0 to 1.1. With them, in ms a second:

| Threads | Leader | Follower | Mostly |
|---|--:|--:|---|
| `consensus` | 362 | 227 | Switching, Tokio and sockets: two thirds. The leader's still wakes 2,100 times a second, or 14 times for each entry |
| `checks` | 278 | 296 | Signatures, nearly half, and hashing, a fifth |
| `parties` | 83 | 306 | Switching and sockets. A follower's wakes 2,000 times a second, since the port reads each claim as it comes |
| Flushes of payloads and of the log | 133 | 88 | |
| `rules` | 63 | 63 | |

So the cost is wake-ups, and not the encoding of messages. What is left to try is fewer of them: a port that reads on the beat, receipts'
signatures sent only to the replicas that took the entry's claims, and news of a commit in the same message as the fates. A purchase at a quiet
judge takes 21 ms against a goal of 9, with or without a beat, and [beat](beat.md) traces that.
