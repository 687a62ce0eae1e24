# Overload: the queue at the sender

Current in outline. Its queue is now [one-fair-queue](one-fair-queue.md), and its forwarding is replaced by [bundles](bundles.md).

Unless it says otherwise, a figure is *measured* with `tollgate load workloads/flood.json --judge-cores 1`, which puts five replicas on one core, on
virtual machines of 8 cores that ran nothing else. A *freeze* is the report's `longest_freeze_s`: the longest span in which log time gained under 1 s. The goal was 5.

## The problem

[The first design](admission.md) had grown eight mechanisms: a room for each session and a shared one, turns for signatures, a room for each lane with refusals
beyond it, a window in the client, a second room there for claims, twins, and a count of wasted acts. Outside trials broke it twice.

- **The stall.** Every bound was in bytes, and none in time. Log time gained one tick each time the timed queue drained. After a change of leader, clients sent their acts
  again while the old leader passed on the old copies, and 58 MB came to stand in front of the ticks. The clock froze for up to 212 s.
- **A key with no account stopped the clock.** A batch of 218 forged contradictions counted as one signature, and resetting its stream freed its charge but not its job.
  Log time gained 183 ms in 114 s, and the leader took 1.5 GB.

## The design

One measure of work, a batch's *cost*, counts its signatures and its acts. Three rules use it.

| Question | Rule | In place of |
|---|---|---|
| How much may be sent? | Each acknowledgement grants *credit*. It grows while batches wait under 250 ms, and shrinks otherwise | Four rooms, the turns, the client's window, refusals |
| Whose batch is next? | Self-clocked fair queueing by the connection's owner, before signatures and before the log | Round robin by session, then by signer |
| Whom does the clock wait for? | Each batch that is served pays for a stretch of log time | A ticket for every timed batch; the count of waste |

A batch carries its sender's term, and is dropped by a replica that knows a later one. Its job ends with its stream.

**Credit follows the wait, not the throughput.** The trial's window was what a replica had answered in the last 100 ms. A sender 300 ms away would get the least
from that, however idle the judge was (*reasoned*). The wait at the replica does not depend on the distance.

**Giving way was kept.** A leader with a slow disk still hands over. That is about a broken machine and not about load, and the stall does not need it.

## Whom the clock waits for

The old guarantee was two full batches a tick: 800 dissections a log-second, but also 12,800 picks, which cost the judge nearly as much each. Now every act costs at least
a kibibyte, so the one rate gives 800 dissections or about 1,000 picks. Deadlines count that: 1.02 ms a pick, where it was 0.08.

The other option was one batch each quarter of a response window for all but *owed* dissections. It needs the state before the log, to know what is owed, and would
add 0.3 s to a deadline for each step proof (*reasoned*). One rate needs neither, and a party whose acts are all refused buys no more with it than the count of waste allowed.

The guarantee belongs to a connection's owner, since the name on an unchecked batch proves nothing. A shipped role has one identity, so for it that is the same.

## What it took

Credit, the fair queue and the fence passed every test, and **made the flood worse**. Each row adds to those above it.

| Build | Freeze, one mob connection | Thirty | What the last row had missed |
|---|---|---|---|
| Before | 6.5 (one run, no hand-over) | 21.8 | |
| The design as above | 16.1, 17.3, 21.1 | 22.6, 22.3 | |
| The pipeline bounded by the rules' measured speed | 4.1, 4.0, 4.6 | about 13, from the clock's pace | Four entries were "8 ms" at an assumed speed, and half a second here. Each tick waited behind them |
| Batches that hold the clock go first | 5.3, 3.3 | 8.3 | At each tick some flow fell due, and then waited for a whole round of the fair queue |
| No batch pays for less than a tick; fewer chores in a small entry | 3.7, 3.9, 4.5 | 6.7 to 8.4 (five runs) | A lone pick paid for 9 ms, and cost as much as fifteen in a batch |
| Moves beyond the guarantee wait for a late tick | | 3.6 to 6.5 (21 runs; three with a longer pay for lone batches) | A saturated core made every hop of a tick slow |
| Each batch weighs 4 KiB in the pipeline; credit falls faster | | 2.4, 5.2, 6.0 | A thousand lone batches fitted in one entry, and their successors then took the thread that proposes ticks |
| A class that is passed over saves nothing up | 2.1 to 2.5 (12 runs) | 2.9 to 3.9 (six) | The pause had let moves save up service, and then starve claims and challenges for up to 6 s |

The one-connection runs mix none, one and eight hand-overs. Four runs of the second and fourth rows missed the workload's limit of 240 s.

The simulator found six more: credit ignored the wait for the rules, withdrawn batches still counted against their owner, a batch read while its connection was being
identified stayed a stranger's, and being sent elsewhere during an election was quick, and so *raised* everyone's credit. The last showed in 2 of 900 runs. In 1 of
2,100 more, moves that were sent in the instant of a hand-over went by all four followers, each with its own credit, and waited 14 s behind each other. They now keep to one.
And in 1 of 1,500 more, full batches of challenges held the clock for 6 s while they waited for their lane's turn. Expediting now reaches across both timed lanes.

Making every batch pay for a tick broke the port's own stop of the clock, which was a hold of no cost: each probe that ended let a tick past the other stop.
A test of the port failed now and then, by exactly 40 ms. A stop now pays for nothing.

### Tried, and not kept

All with thirty connections.

| Option | Freeze | Why not |
|---|---|---|
| Signature threads at a lower priority | 15.0 (one run), against 8.4 | The clock waits for those threads |
| Those, the parties' thread and the disk's, a little lower | 8.3 (one run) | No gain |
| Checkpoints at a lower priority | 3.7, 4.7, 6.0, against 4.4, 4.9, 5.2 | No clear gain, and receipts stalled for up to 1.3 s |
| Half the pipeline | 6.8, 7.6, 7.9, against 6.7, 7.2, 7.5 | More entries, for the same wait |
| Claims wait for a late tick too | 4.8, 4.9, 5.5, against 4.4, 4.9, 5.2 | No gain, and receipts' p99 rose from 0.4 s to 0.8 to 2.5 |
| A lone batch pays for 200 ms | 4.6, 4.7, 4.7, against 4.4, 4.9, 5.2 | Takes much of an honest party's response window, and an attacker need only fill its batches |

**Wrong guesses.** I expected the fence and short queues to be the whole cure, as they nearly were in the trial. But the trial's window also bounded the pipeline, by accident.
I then blamed checkpoints for the worst spans, because they coincided. They take a third of the core, but the clock was slow in the same way without them.

## The result

At `dfb3493`, one run on each of as many machines, and no run repeated:

| Workload | Passed | Freeze | Run time |
|---|--:|---|---|
| `flood-transfer.json` | 10 of 10 | 2.2 to 2.7 | 91 to 106 s |
| `flood-transfers.json` (eight) | 10 of 10 | 2.3 to 3.2 | 93 to 107 s |
| `flood.json --mob-connections 30` | 5 of 5 | 2.7 to 4.5 | 168 to 184 s |

After the last fixes, and with declared speed and refunds (`b3ad081`), all 25 passed again. Their freezes were 2.2 to 2.9, 2.3 to 3.3, and 2.7 to 4.1.
With followers and challenges of many answers, the last is [4.6 to 6.4](guarantees-that-fill-a-core.md#the-flood-with-thirty-connections), and after [a later fix](paid-time-is-kept.md) 2.6 to 4.2.

## What it costs

- A flood takes longer to play out: 84 to 119 s, against 55 in one run of the old build that did not stall. With thirty connections it is 150 to 194 s,
  against 154, and the limit is 240.
- Receipts in the flood have a p99 of 0.6 to 4.3 s, against 0.6.
- With thirty connections, verdicts in the flood have a p99 of 8 to 30 s, against 8. The workload's ten watchers share one connection, and so one share in thirty-one.
- In `surge.json` on one core, ordinary receipts have a p99 of 34 s (one run). Its 400 servers share one connection too.
- Identical step proofs are no longer merged before the log. Followers hold their picks, so few are sent.
- [The storm](../runs/cost-of-closing-the-holes.md).

## What is left

- The guarantee is the limit. Thirty backlogged owners are owed 60,000 acts a log-second, and the shared core does 25,000 to 40,000.
  [Two hundred stakes](../runs/attacks-repeated.md) nearly stop the clock of a replica with two cores.
- **About one in a thousand of the simulator's `overload` runs failed**, and no limit was changed for them. All three known ones have sixteen flooders on one core that is 200 times too slow.
  At seed 860 a flooder's own batch waits too long, probably behind further connections of the same stake. Seed 569 failed the same check at `8fef86b`, and passes since the
  scenarios changed. At seed 110291 log time freezes for over 9 s. They have [since been traced and fixed](guarantees-that-fill-a-core.md).
- The guaranteed rate is tied to the longest tick. A longer tick, for distant sites, would lower it and lengthen deadlines.
- `tollgate check` does not hold a history against the guaranteed rate. Only the judge's and the client's tests do.
