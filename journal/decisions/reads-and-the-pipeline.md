# Reads that ride on entries, and a short pipeline

Current for reads. The pipeline's width is replaced by [storm-pipeline](storm-pipeline.md).

**A read is confirmed by the acknowledgements of the entries that are going out anyway, and a leader keeps only 8 ms of work ahead of its rules.**
The first took a fifth off the leader's processor time in the market. The second more than halved receipt time in the storm.

Figures are *measured* on a 32-core virtual AMD EPYC that ran nothing else, with all five replicas on one disk and two cores each. Its host had other tenants, and
runs in which it kept the processors waiting are marked *busy*. The workloads are short: 14 s of the market at 2,300 purchases a second, and the whole storm, both with no backlog.
One build had a switch for each change, and noted the time of each hop. Neither was kept.

## Where a claim's time went

Milliseconds, p50 / p99, in one run each. The hops' percentiles do not add up.

| Hop | Market, before | After | Storm, before | After |
|---|---|---|---|---|
| Screening, on a follower | 0.3 / 2.3 | 0.3 / 1.0 | 0.3 / 2.3 | 0.3 / 2.2 |
| Waiting for an entry, on the leader | 1.0 / 3.4 | 0.9 / 3.7 | 2.2 / 8.9 | 1.5 / 6.7 |
| From proposal to commit | 2.2 / 7.1 | 1.4 / 5.4 | 4.0 / 11.9 | 2.7 / 7.2 |
| (one replica's flush) | 1.0 / 6.3 | 0.8 / 4.8 | 1.3 / 5.6 | 1.1 / 4.0 |
| From commit until applied | 0.7 / 5.5 | 0.3 / 1.3 | 14.4 / 41.3 | 4.7 / 14.9 |
| All at the leader | 4.9 / 11.9 | 3.2 / 8.7 | 33.7 / 53.1 | 11.1 / 20.5 |
| With forwarding, screening and signing | 6.6 / 14.6 | 4.1 / 10.0 | 35.2 / 55.8 | 12.4 / 22.1 |
| Receipt time, at the server | 8.3 / 17.9 | 5.3 / 12.6 | 34.6 / 59.3 | 13.4 / 23.0 |
| Purchase time | 27 / 65 | 23 / 56 | 20 / 85 | 18 / 49 |
| The leader's processor time, s | 19.5 | 13.9 | 11.8 | 8.7 |

Signing a receipt takes 0.03 ms, and a client holds no claim back.

**The market.** Raft's one thread took 57% of the leader's time, and a profile showed it compressing HTTP/2 headers, which entries do not have. Each sale reads the state, to see
whether its nonce is spent. A round of reads was a new call to the leader and four new calls from it, and each of the four followers kept one round going. This is
most of the processor time that [was unexplained](../runs/cost-of-closing-the-holes.md). Of the rest, the control loop is a tenth of a follower's, and refilling the reserve of pages was a quarter of the rules' thread.

**The storm.** A claim overtakes moves in the fair queue, but not in the log, and the pipeline was allowed 40 ms of the rules' time. Claims waited about that long.

## The changes

| Change | Evidence |
|---|---|
| While an entry is unapplied, a read waits up to 5 ms for a quorum to acknowledge a later one, and only then asks for heartbeats. No lease is involved | With all else on, leaving it out took the leader from 14.7 to 18.4 s, and receipts to 21.2 ms |
| A follower asks for all its read indexes over one call | These two alone: 15.8 s, from 18.6 and 19.5 |
| The pipeline holds 8 ms beyond a round trip, and an entry is full at a quarter of that | With 40 ms, receipts in the storm had 43.3 and 41.6 ms and verdicts 1.13 and 1.14 s. With 8, they had 23.0 to 27.1 ms and 1.16 to 1.21 s (1.39 when *busy*). Before any change: 1.24 s (1.40 *busy*) |
| While entries come under 4 ms apart, news of a commit waits 1 ms for the next one | 14.7 s against 15.1, which is within the noise. Kept because it saves up to half of the packets between replicas (*reasoned*), and packets are what separate machines pay for |
| An entry goes at once if none is in flight, and up to 4 ms after the last otherwise | The same receipts as a fixed spacing (12.6 and 16.9 ms against 13.0), with a sixth fewer entries |
| The reserve is refilled after 4 ms of work or 40 of rest, not every 4 ms | Not measured alone. A refill came ahead of every other entry |

The short pipeline is a trade: it costs verdicts about 4%, since the rules now and then run dry.

## What is left

**Both goals are missed.** The market's is 10 ms. On the finished code its receipts had a p99 of 12.8, 13.5 and 16.1 ms (the last *busy*), and its purchases 55, 64 and 68.
A flush alone takes 4.5 to 5 ms at p99, since five logs and their checkpoints share a virtual disk. Another 3 ms are spent before the judge has read the claim and after it has answered.

The storm's is 20 ms. Receipts had 28.5 and 28.9 ms with the scheduling described below, and 39 and 40 ms without; purchases had 45 to 53. In the last two, one flush in a hundred took over 25 ms, which was not traced.
Otherwise a claim's longest wait is for the rules to apply the entries ahead of it: 17 ms at p99, where the pipeline means 8. Weights are estimates, and the rules' thread shares two cores with three others.

The Raft library is not what stands in the way. A commit takes 0.6 ms longer than a flush, at p50 and at p99.

## Not kept, and wrong guesses

- **The control loop yielding its core every 80 us.** I expected it to be delaying the threads that a job had just woken. Receipts were 16.0 ms with it and 13.4 without.
- **Writing the log into files that already exist.** Five processes each flushed 5 KB every 3 ms, on a busy machine. Appending took 0.68 to 0.83 ms at p50, overwriting 0.49 to 0.52, and direct
  I/O 0.43 to 0.46. At p99 all three took 3.2 to 4.7. `raft-log` cannot do it, and a log of our own would not have cut the tail.
  Beside a running market on the quiet machine, p99 was 5.6 to 6.6 ms appending, 5.0 to 6.7 overwriting, and 4.5 to 4.9 direct.
- **Time slices of 100 us** for the threads of Raft, the parties and the flushes, so that they preempt the others on waking. Receipts in the market had 12.5, 12.8 and 19.6 ms (*busy*), which is no clear gain.
- The intake's own code was suspected: two scans of the guarantees for each entry, and two locks for each hold. Neither is among a profile's first 45 symbols, down to 0.25%.
