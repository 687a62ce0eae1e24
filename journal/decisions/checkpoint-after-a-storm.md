# A storm's checkpoint comes after it, and the common one waits its turn

**Current.** Each replica makes checkpoints of its own, and the leader now and then orders a *common* one, which all make at one entry. It orders none while it saves or writes its own. An unsaved byte of open disputes puts a checkpoint off by a whole byte of other rows, where it was half. That holds for the first 32 MiB of them, since [a siege passed 1 GiB](../runs/fault-workloads-of-0.2.md#a-siege-passed-1-gib) without that bound.

**Together they take the receipts' p99 in a storm from 132 ms to 53, and the verdicts' from 0.93 s to 0.81.** Those are medians of three runs by turns.

## The problem

In `storm-brief` the receipts' p99 was 130 ms at `c24a59b0`, and 75 in the last release. With `--arity 64` it was 67. The slowest batches of moves had doubled and the typical one had not, so it looked like one stall.

A scratch build logged each large entry with the schedule's figures, each checkpoint, and each slow flush. One replica of a typical run, in seconds from the first challenge:

| | |
|--:|---|
| 0.20 to 0.61 | Unsaved disputes rise to 19 MiB. That allows 8 + 19/2 MiB of other rows |
| 0.80 | Ended duels have filled those 17 MiB. The checkpoint falls due, within 30 ms on all five replicas |
| 0.82 | It is frozen, with 25 MiB. The schedule forgets the storm, and so says that it is calm |
| 0.85 | The common checkpoint, which the storm had put off, arrives. The applier must first wait for the write |
| 0.95 | The write ends, after 128 ms. **Nothing was applied for 108 ms** |
| 1.08 | The last verdict |

So there were two causes.

- **The allowance of rows was set for trees.** An open [duel](duels.md) is far smaller than a tree, so 8,000 of them hold 19 to 24 MiB at most, and leave 23 MiB of rows.
- **A checkpoint made the leader order another.** At arity 64 the storm had the first checkpoint too, but no second. Its log is 10 MiB shorter by then, so presumably it had not reached the 64 MiB at which a common one is due.

## The options

`storm-brief` with `--untimed` on a quiet 32-core EPYC. One build took the four settings by turns. It had the logging, and no link-time optimisation. No run had a violation.

| | Verdict p99, s | Receipt p99 in the storm, ms | The run's slowest receipt, ms | Largest replica, MiB |
|---|---|---|---|---|
| Before | 1.06, 0.93, 0.93 | 132, 120, 134 | 141, 122, 138 | 387, 382, 444 |
| The common one waits | 0.94, 0.80, 0.87 | 61, 54, 53 | 72, 70, 57 | 386, 436, 384 |
| More rows | 0.82, 0.85, 0.87 | 50, 62, 68 | 108, 98, 93 | 392, 386, 379 |
| **Both** | 0.81, 0.82, 0.81 | 53, 54, 53 | 73, 67, 71 | 382, 391, 383 |

- **More rows alone would have flattered the figure.** The checkpoint then comes 2 s after the storm, where the storm's receipts are no longer counted, and the slowest receipt is still about 100 ms. In one run the two checkpoints were seen to collide there.
- **Waiting alone** leaves a write of 0.12 s in the storm, on one of two cores. In one run the log's flushes took 42 ms behind it, and no large entry was applied for 79 ms.
- With no checkpoint at all while disputes are open, an earlier three runs gave 0.91, 1.00 and 0.84 s, against 1.03, 1.30 and 0.98 for the build before. So there is no more to gain here.

| Not built | Why not |
|---|---|
| Let the applier queue a second checkpoint | It would cure a follower's wait too. But that wait is what bounds memory on a slow disk |
| Count a write as a storm in `is_calm` | That also decides which rows a replica can make for a peer, and when it touches memory |

## What it costs, and what is left

- A storm that holds P bytes of disputes may buffer P/2 more bytes of rows, and at most 16 MiB more. The shared room bounds them as before. The tenfold storm was not run again.
- A leader whose disk is always writing orders the common checkpoint only at seven eighths of the log's retention.
- The storm's 23 MiB fit the 25 to 30 that it is allowed with little to spare. One that does not fit gets the second row of the table.
- A follower that is slower than the leader still waits for its own write. So do all five if a mirror's snapshot is ordered just then.

## Wrong guess, and a test that was dropped

The guess was that wider dissections brought a checkpoint forward into the storm. The checkpoint was in the storm at either arity, and cost the receipts nothing by itself.

The schedule's tests cover when a checkpoint is under way. None covers the leader's use of that. One was written, with five replicas on a paused clock and stalled disks, but it needs 64 MiB of ticks and had not ended after four minutes. `storm-brief` shows it.
