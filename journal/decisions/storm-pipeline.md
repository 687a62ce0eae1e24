# The storm's pipeline: a sixth sooner, and receipts no longer queue

Current.

**The goal of a third is missed.** A short storm's verdict p99 went from about 1.8 s to 1.5 on one host, and from 1.5 to 1.25 on another. That is four to five times the roofline of 0.3 s.
`real-storm` went from 3.46 s to 2.33, for a goal of 1.5. Its median receipt in the storm went from 1,240 ms to 51, for a goal of 50. That is one run of each on different hosts, and the 51 is of 69 purchases.

Unless said otherwise, runs are of `storm.json` with no backlog, 3,000 users, purchases in the first 5 s and challenges at 8 s, with `--untimed`, on 32-core EPYC machines with no other work.

## The profile

| The leader's processor time in the storm, ms; one run each on host A | Before | One heartbeat call, and trial W below |
|---|--:|--:|
| The rules' thread | 988 | 948 |
| Raft and calls to peers | 700 | 491 |
| Parties' connections | 363 | 329 |
| Signatures | 225 | 186 |
| The log's and the checkpoints' writes | 264 | 129 |

The leader used 1.6 to 1.7 of its two cores throughout, and the parties 7 to 12 of their 22. A third of the leader's cost went by the entry and not by the move, and an entry held only 2 ms of the rules' work.

## Why receipts waited

The pipeline held 9 ms of the rules' time, which is about 450 KB of weight in a storm. Claims had a quarter of that, and a lone claim weighs over 4 KB. So some 25 were in flight, for 20 ms each:
1,250 a second, where 2,300 came (calculated). The rest queued until the storm was over.

## What changed

- **Width.** The pipeline holds 24 ms beyond a round trip, and entries grow with it.
- **Claims** have half of that room to themselves, and may join an entry that is full of moves.
- **Spacing.** While an entry's worth of moves is in flight, a partly filled entry waits 8 ms, where it waited up to 4.
- **One call** carries all heartbeats to a follower. Each round of reads had opened four.
- **Trimming the rules:** a challenger's right to read is looked up once for a transaction, and cuts are not computed to be counted. It was not measured alone, and every run here has it. An earlier profile had about 50 ms in those places.

| | Verdict p99, s | The leader's processor time in the whole run, s |
|---|---|---|
| **Host A:** none | 1.59 (profiled), 1.44 | 10.9, 10.4 |
| Only the one call | 1.38 | 9.7 |
| That and a width of 32 ms | 1.22 | 9.5 |
| **Host B:** none but the claims' room | 1.77, 1.80 | 11.3, 11.4 |
| All | 1.72, 1.40, 1.64 | 10.9, 10.8, 11.0 |
| All but the width | 1.71, 1.67 | 11.3, 10.9 |
| All but the spacing | 1.57, 1.45 | 10.9, 10.7 |
| All but the one call | 1.40, 1.39 | 11.2, 11.0 |

The runs differ by as much as the changes do. Only the width shows in the verdicts. The one call shows only in processor time, and host B's runs without it were the quicker ones.
The spacing shows in neither once the pipeline is wide. The width and the spacing were never run alone. Receipt p99 in the storm was 66 to 75 ms with all, and 60 to 103 before. The median rose from 22 ms to 38.

The claims' room was taken out once, from a shortened `real-storm` under trial W. The surge's receipts had a p50 and p99 of 35 and 283 ms without it, and 46 and 108 with it. So the width cures the median, and the room the tail.

## What lost

Trial W was a width of 32 ms, the claims' room, one thread for each runtime, and 4,096 moves in flight for each party. It gave 1.32, 1.28 and 1.31 s on host A.

| Option | Verdict p99, s | Why not |
|---|---|---|
| 4,096 moves in flight, for 1,024 | Alone 1.51. W without it 1.25, 1.44 | I had taken the server's window for a bound. It is none, and a wider one delays urgent moves |
| One thread for each runtime | Alone 1.36. W without it 1.24 | No gain |
| A width of 16 ms; of 64 ms, with entries twice as large | 1.30; 1.28 | No gain. At 64 ms the median receipt is 51 ms |
| Moves never give way to a late tick | 1.30 | No gain |
| Huge pages in a replica | 1.16, and the rules took 791 ms | Clearing one can take a check over its 1 ms |
| Payouts wait a second while 16,384 games are open | Host B: 1.30, 1.29, 1.30, for 1.72, 1.40, 1.64 | Bonds are promised back when the contest ends, and `check` holds a history to that |

The last is the commit "rules: put payouts off for a second in a storm", which the next one reverts.

## What binds now

The rules' one thread takes 0.95 s, so no pipeline can reach 0.65. Its profile is flat: by symbols, about a quarter is challenges, a tenth the kernel (mostly page faults), and a twelfth hashing. No symbol has over 6%.
Halving it needs fewer moves, such as a proof that travels with the last pick, and disputes that take fewer cache lines. The parties' 12 processor-seconds are then next, at 0.55 s on 22 cores.

## Faults while games are open

`open-faults.json` is `peak-faults.json` with the cheaters paused between the faults. In one run with `--history`, at most 704 of 8,000 answers were settled when the last fault struck, and every promise held.
Verdict p50 was 16.9 s and p99 70.5 s, which is no better than the 72 s of `peak-faults`. That tail is not traced, and `4071d756` was not run on it.
