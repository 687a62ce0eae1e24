# Checkpoints and snapshots

Current. When open games are saved is replaced by [open-disputes](open-disputes.md).

Figures are from the benchmark, and on the machine, described in [raft-and-stores](raft-and-stores.md).

## The problem

A storm changes 400,000 games eight times each. A store takes a few hundred thousand rows a second, so
writing each change would alone take longer than the storm may. Yet the state must outgrow memory, restart
in 5 s, and travel to an empty replica.

## One mechanism

The log is already durable, so the state need not be. The rules write to a buffer in memory. A
*checkpoint* has them save what they hold, freezes the buffer, and writes it with its log position as one
batch on another thread, while the frozen rows go on answering reads. Everything else falls out of that:

- a **restart** opens the last checkpoint and applies the log after it;
- a **snapshot** is no file, only an iterator over the last checkpoint, read as the network takes it;
- a **state hash** is a checkpoint forced by an entry, and a pass over the same iterator;
- the **log** is purged behind checkpoints, down to 512 MiB.

Only reasoned about: a write for each entry (above), and periodic snapshot files, which would rewrite 10
GB to record 32 MB of change.

## When

The first rule was every 32 MiB of log or of buffer (it is now [about 8](../runs/receipt-time.md)). A save rewrites every live game, on the rules' thread,
and a storm's 79 MB of log brought several. Each open game now puts the checkpoint off by 512 bytes, up to
192 MiB ([now 80](dispute-memory.md#saving)), and goes on doing so for 2 s after it ends, or the save would land on the last verdicts.

*Measured* with that and the changes in [admission](admission.md) together, and huge pages off, so the
shares are unknown: peak memory in the storm fell from 461-490 MiB (366-390 with only huge pages off) to
304-324, and the slowest receipt from 232-335 ms to 146-165. Closed disputes and accounts are now
[saved ahead](../runs/receipt-time.md), in portions.

## Traps

- **A follower applies entries that it has not flushed.** After a power cut its state could be ahead of a
  stale log tail, which openraft takes for corruption. A checkpoint flushes the log first.
- **fjall's snapshots keep every later memtable alive** (read in its source), so a long transfer under load
  would grow without bound. An export holds the trees' own iterators, which pin only what exists. That uses
  a field that fjall hides from its documentation; a test holds it to its behaviour.
- **A young replica had no checkpoint, and so no record of its genesis.** A test gave one another cluster's
  data directory, and it started. The first checkpoint is now written before the first entry.
- **Raft purged the log behind a slow transfer**, so the snapshot was stale on arrival, for ever. The
  five-process fault tests found that; the log after a snapshot in transit is now kept.

## Installing

A snapshot arrives in a database of its own, written straight into table files. Creating one marker file
installs it, and a start deletes every database but the highest marked. Clearing the live tables first would
need no spare disk, but a crash would then leave neither state. The price is room for two.

## Measured

1.5 million pending answers of 124 tokens, at load 110, one run, before the allocator's purging was turned off:

| | |
|---|---|
| Resident memory, sampled every 10 s from 0.1 to 1.5 million | 322 to 416 MiB, with no trend; peak 435 |
| State on disk | 1,214 MiB: about 850 bytes an answer, with 496 bytes of tokens that compress unusually well |
| Serving again after a kill | 1.2 s (0.7 s with 400,000 answers at load 20) |
| Serving again after a wipe, by snapshot, under 2,300 claims a second | 11.1 s, peak 201 MiB; receipts meanwhile p99 37 ms |

Those claims were all alike, and too few to show a trend. [backlog](backlog.md) has 14 million real ones, and what they found.
