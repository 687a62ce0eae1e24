# The rules' thread in a storm: a quarter less, where two thirds were needed

**Superseded by [duels](duels.md),** which keep the sums and the prefetching. A dispute in the long form no longer has those, nor the fewer steps in which a fallen answer unwound.

**The goal is missed.** The thread that applies entries took 1,010 ms of a storm, and takes 740. The verdict p99 went from 1.57 s to 1.31, for a goal of 0.43. A prototype with no saving, paging or branches took 116 ms for what the rules alone did in 620.

## The problem

[On 60 machines](../runs/where-the-time-goes.md) this thread was busy for 1.0 to 1.2 s of a storm of 2.1, at every replica, while the parties waited. Every overturned answer [keeps its own game](sets-of-answers.md), so the counts are fixed: 400,000 challenges, 51,000 moves, 8,000 proofs and 147,000 events.

## How it was measured

[`benches/replay.rs`](../../crates/judge-state/benches/replay.rs) applies a real run's log on one thread: decoding, the rules, the hash chain, the feed and saving. It prints the chain's hashes, so each step below could be held against the build before it. All gave the same hash of results on three logs.

The runs were on a quiet machine with 32 virtual EPYC cores and no AVX-512, built with `lto = false`. The workload was `storm.json` with no backlog, purchases in the first 7 s and challenges at 13 s, with `--untimed` and a profiler at 1,500 Hz. The builds took turns.

| `8e4de60a`, and that with these changes | Before | After |
|---|---|---|
| The storm's verdict p99, s | 1.59, 1.57, 1.44 | 1.26, 1.44, 1.31 |
| Its median, s | 1.22, 1.11, 1.14 | 1.01, 0.98, 0.92 |
| The rules' thread, ms: the mean of five replicas | 1,088, 1,010, 996 | 746, 741, 729 |
| A replica's peak memory, MiB | 363, 371, 362 | 373, 372, 373 |
| `storm-apart`: verdict p99, s | 0.67, 0.61, 0.54 | 0.64, 0.56, 0.61 |
| Its leader's rules, ms | 268, 295, 264 | 187, 181, 197 |
| Its leader's threads for parties, ms | 219, 215, 187 | 230, 206, 223 |

Every storm opened 400,000 games, and no run had a violation. `storm-apart` gained nothing: its leader's Raft and connections take more than its rules.

## Each change

Each cell is the median of three replays of one storm, in ms, with all the changes above it. There are three storms. Differences under 20 ms are within the noise.

| | | | | Gain, median |
|---|--:|--:|--:|--:|
| None | 609 | 632 | 635 | |
| A transaction's backups change their challenger's account once. A payout works its amounts out once | 561 | 585 | 603 | 47 |
| A fallen answer withdraws only stances with a debt, and clears a page of dissections in one step. A lone page and a held dispute are reached directly. The first needs the second, so they were timed together | 486 | 501 | 519 | 84 |
| Later checks' disputes are asked for while a check runs. A backup's fields lie together, and pages grow once | 454 | 445 | 490 | 32 |
| An entry with a proof is not decoded again for the hash chain | 444 | 420 | 479 | 11 |
| An event carries its audience in tags, and points to nothing | 446 | 413 | 459 | 7 |
| A row is encoded once | 435 | 424 | 483 | None |
| Fewer instructions for a backup, a lap and a comparison of keys | 424 | 405 | 451 | 19 |
| Each event has a word of interest | 423 | 412 | 477 | None |
| The feed's waits for memory overlap, and the thread's clock is read less | 412 | 396 | 470 | 11 |
| Not kept: huge pages | 347 | 305 | 375 | 91 |

The word of interest is for subscribers, who now pass over others' rounds without reading them. By the count of instructions that should save a replica 35 ms with fifty separate watchers at full size. `storm-apart` is a quarter of that size, and **shows no gain**.

The model check's host now passes over the same stances as the rules do, and every scene holds.

## What was checked

- 360 fresh simulated runs had no violation. `accomplices` kept every promise with `--history`. So did `one-answer-crowd` without it: its dearest check was 773 us by the meter, and a replica's peak 577 MiB.
- A market of `89623a48` was killed with twelve lies in play, six watchers on each, and half of the games two rounds in. After the upgrade all 72 games were won by a step, the five replicas had one hash, and the mirror found no deviation.
- The count of instructions holds with 100,000 games.
- `7b-checks`, the tenfold storm, the storm with its backlog and checks by the clock were not run.

## Did sealed evidence make the rules dearer?

A little. An entry with a proof was decoded twice, which cost about 11 ms. Making the 8,000 seals still takes 70 million instructions, a twenty-fifth of the thread's. Neither explains a verdict p99 that is [22% higher](../runs/cost-of-right-answers.md). A storm has no seats, so reports cost it nothing. The last release was not replayed, since its log has another format.

## Wrong guesses

- **Summing the bonds would take later challenges from 190 ms to 16.** It saved 47, payouts included. The money was the smaller part. Each challenge still waits for its dispute's memory, laps the meter, and makes an outcome that is hashed and sent.
- **The payout's bonds were the cost of a verdict.** Its deferred steps were as large a part: a game of six rounds took about 32, most of them to take backing away from an answer that had fallen.
- **Challenges come 256 to a transaction.** They came 11 to 23 to one, so the prefetching within a transaction seldom gets going.
- **The replay would show the real cost.** The thread takes 1.7 times as long in a replica, in both builds. There it shares two virtual cores, and so their caches, with Raft and the connections.
- **The table of held disputes could be filled when it was first needed.** That took the first check after a start to half as many instructions again as it had paid for, which the `work` test caught. It is filled when the rules open.
- **A busy machine would do for processor time.** The same replay took 516 to 1,027 ms there.

## What stands in the way

The profile is flat: no symbol has over 5%. This is the thread in a replica, in ms, and the replay's instructions by Callgrind, in millions.

| By kind of code | ms | By kind of work | Instructions |
|---|--:|---|--:|
| The rules, the tree and the feed, with their waits for memory | 417 | Moves and their demands, but for hashing | 560 |
| The kernel, mostly for 28,000 page faults | 114 | BLAKE3 | 420 |
| BLAKE3 | 62 | 392,000 backups, from challenge to release | 330 |
| Encoding and decoding | 57 | Verdicts, and the rows of ended games | 240 |
| The C library, mostly copying | 46 | First challenges | 150 |
| The allocator | 38 | | |

So no one change to this design halves it again. These are left, the largest first. Only the first gain is measured.

| Option | Gain | Why it is not built |
|---|---|---|
| Huge pages for this thread | A fifth | A first touch can take 10 ms inside a check. The thread's reserve of touched pages would have to be kept always, and the whole checked with `--time-checks` |
| A compact form for a game between the server and the lead alone, which becomes a tree when anyone else moves | Perhaps a quarter. Such a game now takes 6 KB beside its dissections | It is a second implementation of the moves, and would need a model check against the tree |
| Backups in true columns: a bitmap for each challenger and block of answers, with outcomes in runs | Up to a tenth | Every reader of a dispute would first have to merge them in |
| Hashing a batch's dissections side by side, and carrying seals over from admission | A twentieth | Their lengths differ, so half the lanes would idle |
| Moving decoding, hashing and the feed to another thread | None on two cores | The leader's other threads take over a second of them |

## Changes to the game that were not made

Merging the cuts over positions and nodes, and having the challenger dissect first, would take a staller at 7B to three turns, or about 12 hours (calculated). Each is of no use there without the other.
The cheapest form of the second leaves the tree as it is: the defender's first move has one segment, and the judge makes it for the server. The first makes one move look inside several positions, which deadlines must then allow for.
