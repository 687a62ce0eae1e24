# Where a receipt's time goes

Figures are *measured* on a quiet 32-core AMD EPYC virtual machine, each replica on two cores, **one run each** unless
more are given. The workloads were cut short and had no backlog: the market is 26 s at 2,300 claims a second, and the
storm is the full 400,000 games. Receipt times are p99.

## The market

The full workload had 26 ms, and the aim is 15. The short one had 16.9 ms. Sorting its slow receipts by time put half of
them at its two checkpoints, and with checkpoints off it had 13.6. A checkpoint hurt twice:

- **The save stopped the rules for 20 to 33 ms**, writing every account that had changed. After a storm it was 14 to 25,
  for the closed disputes. Both are now saved ahead, a millisecond's worth after each entry, and the checkpoint waits for
  that. What is left of the pause is under 40 us.
- **All five wrote 32 MiB after the same entry**, so no quorum could hide it. They are now 8 MiB, and a little less on
  each replica.

| Tried | Receipts | Slowest | Worst replica |
|---|---|---|---|
| As it was, and counting page faults | 16.9 ms | 86 ms | 29.7 CPU-s |
| Fewer wake-ups: one thread for Raft, receipts signed in place, no sleep before a flush | 16.8 | 76 | 24.9 |
| That, one thread for parties, and the store's threads at a low priority | 16.2 | 58 | 23.2 |
| That, staggered | 15.6 | 38 | 23.1 |
| That, not staggered but of 6 MiB | 15.5 | 39 | 22.1 |
| Fewer wake-ups; saved ahead, staggered, 8 MiB, low priority | 15.4 | 28 | 22.4 |
| **The same at normal priority, with two threads for Raft and entries 1 ms apart** | **13.6** | **24** | 30.2 |

Two more runs had 36 and 39 ms while the machine's host was taking its processors away, and tell nothing of their
settings. The first guess, that wake-ups made the tail, was wrong: they cost processor time, about a core of the leader's
two, but the tail did not move. The last row is what was kept, except that entries are 1 ms apart only while little is in
flight, so that a storm does not pay for it. That exact rule, and the full workload, were not run here.

A low priority for the store was dropped: it gained little, and on a busy machine it would starve checkpoints.

## The storm

The leader's two cores are the limit. In one profile, on another machine, the rules took 29% of its time, signatures 25%,
Raft 25% and parties' connections 16%, while each follower used about half as much.

| Tried | Verdict p99 | Receipts in the storm |
|---|---|---|
| **Two threads for Raft** | 1.40, 1.56, 1.67 s | 42, 46, 54 ms |
| One | 1.54, 1.71, 1.79 | 49, 51, 59 |
| One, and one for parties | 1.66 | 52 |
| One, with signatures and the rules at a lower priority | 1.73 | 53 |
| One, with moves and challenges sent by way of followers | 1.25 | 39 |

(Raft has [one thread again](storm-second-pass.md#fewer-threads), since its work was halved.)

So receipts in a storm are about at the 50 ms aimed for, and not reliably under it. The last row is the way on, and was
not kept. A move holds the clock only from when the leader has it, so one that waits in a flooded follower's queue loses
log time: seconds of it, in `surge.json` on one core. Sending only a party's batches beyond its guaranteed four that way, and repeating them to the leader after half
a second of log time, should keep the promise. That was built, and [taken out again](storm-second-pass.md#moves-by-way-of-followers-built-and-taken-out).

At four million games a checkpoint falls inside the storm, and open disputes cannot be saved ahead, since the next round
changes them. That pause remained until disputes were [saved a page at a time](../decisions/dispute-memory.md#saving).

## Capacity

`cargo bench -p tollgate-judge -- claims 250000` gave 24,200 claims a second with the old threads and checkpoints, and
25,200 with small staggered ones, receipts signed in place and one thread for Raft. The followers are the limit, and
signatures are about 40% of the five replicas' time.

Batched verification was not built. A batch checks a random sum of the equations, and a signature that is off by a point
of small order passes or fails with the draw, while a strict check always refuses it. Ruling that out takes a
multiplication for each signature, which is about what batching saves. Replicas could then disagree with a gateway on
whether an order was signed. The other way is to define validity with the cofactor everywhere, which changes the protocol.

Each check was made cheaper instead. These are the least of 300 timings, on a quiet EPYC:

| One check | AVX2 | AVX-512 IFMA |
|---|---|---|
| `verify_strict` | 38.8 us | 28.3 |
| **The same verdict, by comparing R with the eight points of small order** | 34.6 | **23.9** |
| That, with the key already unpacked | 30.7 | 18.6 |

The library has the IFMA arithmetic and chooses it at run time, but builds it only when asked, hence a line in `.cargo/config.toml`.
The last row was not built: it needs a cache of keys, shared between threads. With the second row and [the store's fixes](../decisions/backlog.md),
the benchmark gave 29,700, 30,800 and 32,900 claims a second, with each replica on two cores of a machine of its own.

## The full market, on the finished code

One run of `market.json` at `ef61f69`, backlog and all, on a 32-core Xeon with nothing else running: receipt p50 4.4 ms, **p99 15.8 ms**
(the goal is 15), slowest 231 ms, none refused. The worst replica used 202 CPU-seconds in 195 s and 701 MiB; its slowest check was
584 us, and its longest single reading 1,841. The p99 of over a second that short runs gave on a busy machine did not recur.

## What the store has to do with it

The full market had a backlog and the short ones none, so it alone met [a store that spun](../decisions/backlog.md#a-core-spent-on-nothing)
through its compactions. That is fixed. To see what else the store could give, the judge alone was sent 2,300 claims a second in
the market's bursts, with all five replicas on one quiet 8-core machine and one disk. On the leader, at p50 and p99, a claim waited
1.2 and 1.7 ms for its entry, and the entry took 1.7 and 5.5 ms to be applied. A flush of the log was 0.8 and 4.0 of that, and the
rules 0.3 and 1.0. Each pair below is from one machine, one run each, and is the p99 from admission to the rules' answer.

| Tried | As it is | Changed |
|---|---|---|
| Checkpoints of 2 MiB | 10.3, 8.0 ms | 8.3, 9.4 ms |
| One checkpoint in the whole run | 7.2, 8.6 | 9.6, 8.8 |
| Memtables of 4 MiB | 10.3, 8.0 | 7.9, 8.6 |
| The store's threads at nice 10 | 7.2, 8.6 | 6.7, 7.3 |

Only the last was better both times, by less than runs differ, and it would still starve checkpoints on a busy machine. None was
kept. The wait for an entry was the timer, which rounds 1 ms of spacing up to 2.2. The flush could be made cheaper by writing
into files that are already allocated, which `raft-log` does not do; that was not tried.

With the store fixed, signatures cheaper and an overdue proposer woken by the next claim, the full `market.json` was run once with
each replica on a machine of its own, 1 ms from the others and from the parties: p50 7.3 ms, **p99 14.0**, slowest 140, in 420 MiB.
Each receipt there has three round trips that one machine does not. That run failed on one check of 1,250 us, cause unknown.
