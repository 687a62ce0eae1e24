# Backups wait before they work, and a proof goes with its pick

**Current.** The goal of halving the parties' processor time in the storm is missed. They use a tenth less.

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

**This change is reverted** (`2a29b04c`). It took a game in attention to 897 KB beside a cache of 16 MB, and `a_game_in_attention_at_the_end_of_a_long_answer_takes_no_second_cache` allows 819. It can return once it fits.

With it, a history of versions keeps its nodes. So a pick hashes eight or sixteen roots at a time and stops at the first false one, and the dissection goes on from what the pick has hashed. No root changed: a hash of all the moves of 600 games is the same before and after.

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

## What stands in the way

The watchers' figure includes their checks of the market's other answers. Of the cheater's 5.0 s, hashing is 0.82, the interpreter 0.59, copying 0.29 and the kernels 0.22. Waking and parking threads take about 0.5, since moves come in bursts. Its tracker and client take 0.64, and no other function has 2%.

A game needs about 9,000 compressions, under two passes through its node, and under two through its position. In the profile those three are 45% of a game, so no change to the code around them can do more than halve it. The rest is spread over copies between the engine's memory and the VM's, comparisons, and first touches of cold traces.
At 12 processor-seconds on 22 cores the parties alone need 0.55 s. So they will bind once the leader does not, on a machine without AVX-512.
