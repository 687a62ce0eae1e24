# Backups wait before they work, and a proof goes with its pick

**Current.** The goal of halving the parties' processor time in the storm is missed. They use 11 processor-seconds, and the goal is 6. The changes to the tracker took them there from about 13. The later ones, to the game and to a server's one task, have not shown in that total. They do not bind the storm: [the judge does](#what-binds-the-storm).

## The problem

A profile of the storm gave the parties 12.5 processor-seconds, of which the games alone were 5.7. Backups sent 9,746 needless moves and proofs. Fifty separate watchers cost five times as much as fifty in one process, and sent 22,437 acts for 25,000 challenges.

## What changed in the tracker

| Change | Why it is safe |
|---|---|
| **A backup waits first, and works afterwards.** It worked out each move when it heard of it, and then waited 250 ms or more for the lead. Now it works only once the game has stood still that long | It steps in at the same time as before. Only one branch counts as moving, so opponents can put it off for no more than a game's rounds. If the lead throws the game in that time, the judge calls the backups |
| **No key repeats a move that its own process has on its way** | A backup owes nothing. A key that owes the move still sends it after two fifths of its window |
| **The proof follows the pick in one batch,** under the number that the pick will get | No rule changes: anyone may send a proof, and a bad one changes nothing. An outcome counts only if it is of the move that is owed. It is done only with a whole trace and a prompt judge, since no deadline allows for it yet |
| **Challenges gather** until they number a quarter of those on their way | Not those of audits, nor those whose windows are short. 500 that fall due one by one take under 30 transactions, and took 500 |
| **An answer's games lie in one list,** with no index of backups | |

| Not done | Why |
|---|---|
| Drop the proof's wait for the process's other challenges | It ends with their acknowledgement, and the storm needs all of them before its verdicts anyway. A watcher with one key never waits |
| A new act that is a pick and a proof | The same round trip is saved, and the archive, the sealed evidence and both checkers would have to learn it |
| Challenges as bitmaps | With the list, a challenge's bookkeeping is about 2% of the watchers' time. Every path that reads a game would need two forms |
| More than 1,024 challenges on their way | An auditor's challenge can wait behind them. At the guaranteed rate 4,096 take half a response window |

## What changed in a game

A history of versions keeps its nodes. So a pick hashes eight or sixteen roots at a time and stops at the first false one, and the dissection goes on from what the pick has hashed. No root changed: a hash of all the moves of 600 games is the same before and after.

This was once reverted. Each history reserved room to undo three changes of every leaf, so a game in attention took 897 KB where `a_game_in_attention_at_the_end_of_a_long_answer_takes_no_second_cache` allows 819. A history now makes that room only when its segment changes again, and for 128 leaves at most. The test is unchanged.

600 games of the storm's lengths, a round at a time so that traces are cold. Release builds ran side by side on a crowded EPYC with AVX-512, three runs each.

| us a game, both sides | Runs |
|---|---|
| Before | 736, 784, 884 |
| Histories that go on, picks that stop, and roots between positions without branches | 624, 707, 727 |
| And smaller buffers, and fingerprints' inputs written directly | 630, 657, 668 |

That is a sixth less. The parts of the second row were not timed apart.

| Failed | Result |
|---|---|
| Keep the history after the move | 617 became 711 us in the median at arity 64. Each game then holds some 50 KB more of fresh pages, so `Trace::end_move` frees it |
| Fetch each instruction a step ahead, in runs between jumps | The interpreter's share of a game went from 20% to 23%. A fifth of its time is in the two loads of registers, and the guess was that those waited for the fetch |
| The interpreter without its jump table | 206 us for 176. The guess was that the machine does not predict indirect jumps |

## On a quiet 32-core machine

Its EPYC had AVX2 only. `storm.json` had no backlog, and its purchases came in 6 s. "Before" is `972d4756`, and "after" has everything above but the smaller buffers, and [the arity by the case](arity.md) at 250.

| | Before | After |
|---|---|---|
| The storm's verdict p99, s | 1.28, 1.44, 1.34 | 1.17, 1.51 |
| `storm-apart`'s, one run each | 0.72 | 0.40 |
| The cheater's processor-seconds in the storm, under a profiler | 5.2 | 5.0, 4.9 |
| The watchers' | 8.1 | 6.9, 7.1 |

The storm did not move, since its leader was busy for 1.7 of its two cores throughout. The parties used 9 of their 22.

On a later build, with the judge's own changes, one run each gave 1.06 s for the storm and 2.01 for `storm-many-cheaters`. A run of `real-storm` was spoiled by a contended host. The backups' needless moves were not counted again in a real storm.

## The one task that a server's moves pass through

A server has one tracker, so that it sends in one order of deadlines. Call graphs of a storm on a crowded machine gave that task 0.51 s, which no number of cores shortens. The scheduler's lock was held for about 0.2 s more.

| Change | What it had cost that task |
|---|--:|
| Traces are freed on another thread, if there are four or more | 0.13 s |
| An answer's assertions lie together, and not in two trees over all answers | 0.09 s |
| A shard that has sent something yields, if more messages wait. Tokio starts the task that signs the batch in a slot of the same thread, from which no other thread takes work | No time, but a busy shard could hold a batch back |

The cheater's threads other than its workers then took 0.76 and 0.90 s in all on the quiet machine, a third of that or more in the kernel. The task was not timed by itself again.

## What binds the storm

A quiet 32-core EPYC with AVX2, and no link-time optimisation. The workload is `storm.json` with no backlog, 100 servers and 3,000 users, bought in 6 s. The first two rows ran by turns. Each other row changes the second, and ran once unless it has two figures. Every run opened all 400,000 games and kept every promise.

| | Verdict p99, s | Last challenge, s | A batch of moves, ms |
|---|---|---|--:|
| `509c524c`, which has the rules' short form | 0.96, 1.00, 0.96 | 0.32, 0.41, 0.31 | 17 |
| With the game's hashing and the three changes above | 0.93, 0.86, 0.88 | 0.33, 0.32, 0.34 | 18 |
| Without the yield | 0.88 | 0.31 | 17 |
| Arity 250, by the case | 0.85, 0.88 | 0.34, 0.40 | 18, 23 |
| 4,096 transactions in flight for each key, for 1,024 | 0.88 | 0.52 | 25 |
| And challenges at an eighth of their cost in credit | 0.87 | 0.40 | 25 |
| And eight shards, and a quarter of the gathering in the client | 0.88 | 0.43 | 26 |
| 2,048 answers in play at once, for 8,192 | 1.12 | 0.24 | 14 |

The parties' changes gain a twelfth together, which is about the spread of their own runs. The yield gains nothing that one run shows, and the other three were not timed apart. The parties' own time was not taken by turns: it was 11.2 s in an earlier profile of a like storm, and 11.0 and 11.4 s here.

The guess was that the windows bound the storm, since parties have a batch in flight 98% of the time. They do not: with more in flight each batch only waits longer. About 59,000 moves and proofs pass the judge at 70,000 a second, in some 1,100 batches. The five replicas use 6.0 processor-seconds, evenly from the first tenth of a second to the last verdict. So the judge's cost for each move is what is left, and not its cost for each batch.

## Why 6% of the games did not open on 60 machines

A proof waits only for the challenges of its own process. On [60 machines](../runs/where-the-time-goes.md) the judge took 1.29 s over all the challenges, and the first games ended sooner. A wider window for challenges would have been the cure only if round trips had bound them. It would also let an auditor's challenge wait for half a response window.

With the short form, 50 processes on one machine had their 400,000 challenges in by 0.26 s, and by 0.24 s with a window of 4,096. Both runs opened every game, with answers of 12 + 2 tokens. So the window stays. Nothing guarantees it: an answer rightly falls at its first proof, whoever has yet to challenge it.

## What stands in the way

Samples of one storm on the quiet machine, in processor-seconds. The watchers' include their checks of the market's other answers, about 0.45.

| | Watchers | Cheater |
|---|--:|--:|
| The workers: native kernels and the engine | 1.41 | 0.48 |
| Hashing, and Merkle trees | 0.94, 0.52 | 0.71, 0.50 |
| The interpreter | 0.69 | 0.52 |
| Copying and allocating | 0.61 | 0.55 |
| The kernel | 0.60 | 0.47 |
| The scheduler, and the rest | 0.43 | 0.41 |
| All other threads: trackers, client and timers | 1.45 | 0.76 |
| **In all** | **6.65** | **4.40** |

One after another on a Zen 4 core, 1,000 such games take 0.5 ms each for both sides, which is 4 s for the storm. A game with 1,020 + 129 tokens takes 0.95 ms under a profiler. A game needs about 9,000 compressions, two passes of the interpreter through a node of 10,700 steps, and two or three native passes through its position. The roots' format fixes the first, and registered models keep their roots.

| To go further | Why it was not done |
|---|---|
| Compile a node's routine to machine code | It could save a sixth of a game. The prover and the judge would no longer share one `step` |
| Let the cheater pick from its knowledge of its own lie | It would speed up the benchmark and no honest party |
| Challenges as bitmaps | They are two bytes each on the wire already. Their bookkeeping is 0.25 s over four threads, and a watcher with one key has a fiftieth of that |

At 11 processor-seconds on 22 cores the parties need 0.5 s. So they will bind before the storm reaches its goal of 0.43 s, on a machine without AVX-512.

## What was checked

These runs had `--history`, at `c507aa0a`: with the rules' short form, and at arity 64. They shared a machine whose load was ten times its cores, so none of them passed as a whole. No honest party lost, no verdict was wrong, and the history check found nothing but slow readings of checks.

| Workload | Games | Largest check: bytes, metered us | Why the driver failed it |
|---|--:|---|---|
| `every-play`, and again with 600 answers on a new seed | 261; 2,610 | 2,368, 728 | Checks read up to 2 ms at p99.99 |
| `one-answer-crowd` | 86,359 | 2,368, 773 | The same, and log time paused for slow commits on the shared disk. The lie fell, and the right answer was cleared |
| `7b-checks`, untimed | 304 | 2,944, 695 | Two of its eight orders expired on four crowded cores. All four lies that were sold fell |
| `open-faults`, untimed, with 600 answers and no garbage | 23,432 | 2,368, 763 | Log time paused after the last verdict, at the same moments as in the crowd's run |

A reading of the short form by someone who did not write it found one difference from the tree. If a server has spent its allowance, it can be late as soon as it is challenged. A duel then calls for volunteers at the next tick, where the tree may do so in the challenge itself. No test shows it, and no deadline depends on it.
