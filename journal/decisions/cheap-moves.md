# The parties' side of the storm

Current.

**Problem.** Once both sides dissected, nobody had profiled the players. The guess was that they bound the storm, through hashing one leaf at a time, ten million allocations, and a thread's wake for each move.

**That guess was mostly wrong.** Leaves and parents were already hashed sixteen at a time, `tokens_root` included. The allocator was about 3% of a game. The largest single cost was bookkeeping.
And after the changes below, a short storm on 32 quiet cores still took 1.6 to 1.85 s, with the control loop on. The leader's rules took 1.2 processor-seconds of that, so the leader binds.

Unless said otherwise, figures are processor time from builds of the test profile, on a crowded EPYC with AVX-512. Medians and minima differ by a third there, so trust only the larger differences.

## Keeping track of 400,000 games

`perf` on a storm of 3,000 answers and 50 watchers in one process, one run each:

| Processor-seconds | Before | After |
|---|--:|--:|
| The watchers' trackers and client | 1.31 | 0.59 |
| Their workers | 1.72 | 1.09 |
| The whole server | 1.84 | 1.43 |

"After" has this section's change, the next one's, and batched fingerprints.

The trackers have only four threads, so at 8,000 answers they alone took up to 0.9 s. Each assertion and each solved move went through all 50 backups of its answer, with two searches for each.
Backups are now kept in the order in which they step in, and only the first of a line is looked at. What is left is mostly one cache miss for each challenge.

## Backups that made an overload worse

A backup steps in when its lead is 250 ms late, and all do after a second. On a judge that is merely slow, each move was then sent up to 50 times, which made it slower still.
A backup now also waits twice as long as its own process's oldest move has, up to a quarter of the response window. On six crowded cores the storm above had a p99 of 16.4 s before and 9.8 s after, in one run each, with the other two changes.

| Option | Why not |
|---|---|
| A longer fixed wait | Every dead lead would cost it. Eight times the wait gained nothing on quiet cores |
| Measure how late the leads are | An accomplice that leads sets that |

## Working a move out

A game on `tiny`, at 64 + 16 tokens, has 112 cuts, and its node has a bound of 9,900 steps.

| The floor for both sides (calculated) | us |
|---|--:|
| 1.5 passes through the node at 2.5 ns a step | 37 |
| 170 roots of some 22 compressions, at 12 ns each in full lanes | 45 |
| Two passes through the position's 1 MB of weights | 25 |
| In all | about 110 |

So 8,000 games need 0.9 processor-seconds, or 0.04 s on 22 cores. The earlier "floor" of 4 to 6 was what `load --floor` measured, which is the code and not the hardware.

Both sides of 150 games on one thread, a round at a time, 30 runs by turns:

| us a game | Least | Median |
|---|--:|--:|
| None of the changes | 445 | 616 |
| Only fingerprints side by side | 403 | 541 |
| Only keeping the machine at the last agreed cut | 436 | 546 |
| All but the fingerprints | 387 | 547 |
| All but copying the prompt once | 369 | 500 |
| **All** | **355** | **512** |

That is a fifth less, and still three times the floor. Copying the prompt once shows no gain at this length, nor clearly at 6,300 tokens. It stays since the copies grew with the prompt. Keeping the machine was not taken out alone.
The profile is now flat: the interpreter 20%, hashing 19%, copying and comparing 10%, the kernels 7%.

BLAKE3 hashes only whole blocks side by side, so a fingerprint's input is padded from 73 bytes to 128. No root changed.

| Not built | Why |
|---|---|
| Pools for the VM's memory and the hashes | They could gain the allocator's 3% |
| Short moves on the tracker's thread | Switching threads is about 2% of the parties' time, and that thread is the scarce one |
| Keeping a dissection's changes for the next round | It saves half a pass, and touching 20 KB of fresh memory a game costs about as much |
| A faster interpreter | Its time is spread over fetch and dispatch. Halving it would gain a tenth |
| Gathering only a local layer's window | Tried: 4% less memory on `micro`, no time, and a second rule for what the VM sees |

## Long answers

A game at 1,020 + 129 tokens takes 0.55 ms, beside 9 ms for a replay. On `micro` at 6,300 + 300 it takes 1.7 ms, beside 47. So replays are what counts.
Most of `micro`'s went to sampling 66,560 logits, where the weights and the draw were scalar loops. Split in two and summed by blocks, they vectorise: 47 ms became 31, and 61 became 33 under more load.
Sixty such purchases a second then take two cores.

Deadlines counted every layer's attention as quadratic, which was a minute too much at 131,072 tokens of `micro`. A window of at most a quarter of the context is now a fixed cost for each position.
A registered model keeps its floor. Two overcounts remain, since they need another manifest: a prompt's positions are allowed time for sampling, and attention's bound on steps grows with the position.

## Replicas 150 ms apart

The history of a game showed no read on its path. But each move took 415 to 550 ms, where 300 is the least. Feeds came from followers, which hear of a commit at least one hop after the leader.
A party with up to 64 open answers now takes its feed from the leader, if that is 50 ms away or more. With many games, or nearby, the leader's time is worth more.

| `load --round-trip 150ms`, verdict p50 and p99 in s, one run each | Eight lies, one at a time | Twelve that overlap |
|---|---|---|
| `4071d756` | 5.82, 7.06 | 6.48, 6.79 |
| Both sides dissect | 3.86, 5.17 | 4.04, 4.14 |
| And the leader's feed | 3.08, 3.88 | 3.80, 4.69 |

That is 0.53 of the old time, and **misses the goal of a half**. Nine moves cannot take less than 2.7 s. Three things are untried.
A first move goes by a follower while the leader is dialled. A proof could travel with the challenger's last pick. And a move waits for the outcome of its party's previous batch, which is probably why overlapping games gain nothing.

## The scattered storm

It is not improved: p99 8.7 s on quiet cores, where one party's process took 56 processor-seconds. In a small copy the false challengers took over twice the server's time.
A third of theirs was in the kernels, since each of their proofs replays the lie from its start. The server has 50 branches on each answer and keeps one position, so it keeps going through positions again.
