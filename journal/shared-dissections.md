# Shared dissections, and where the cuts fall

## The problem

400,000 games of about 40 rounds are 32M moves through one log. Letting one challenger stand for all
would fix that, but an accomplice could then take the place and lose on purpose.

## What was built

The intervals that games reach form a tree for each answer (`rules::dispute`). The server dissects
each once. A game is only a place in that tree, a bond and a deadline. A pick is 11 bytes: the
answer's number, the round and the segment.

`cargo bench -p tollgate-rules` plays 8,000 answers with 50 watchers in lockstep against the rules
alone, on a toy model with short games. One core, one run, on a shared machine:

| Arity | Rounds | Challenge | Dissection, with 50 clocks started | Pick | Step proof, with 50 bonds returned | Log bytes |
|---|---|---|---|---|---|---|
| 2 | 10 | 0.55 us | 7.6 us | 0.44 us | 20 us | 57 MB |
| 32 | 4 | 0.39 us | 5.5 us | 0.40 us | 11 us | 33 MB |

I had guessed 0.25 us for a pick. Consecutive picks touch different answers, so the likely cause is
cache misses. Either way it is picks, not dissections, that a lockstep storm spends the judge on.

## Decisions inside it

**A pick names a round, not an interval.** It is half the size, and as safe: dissections never change,
so a challenger's own earlier picks fix where round *r* is. That argument needs an answer's
dissections to be kept for as long as it can be challenged. Dropping a dispute when its last game
ends would have saved memory, but a cheater could then post other roots for the same interval, and a
pick made for the old ones would land on the new. So the tree stays; its roots, which are most of
its size, are rows in the store and not in memory.

**Cuts are balanced.** At arity 32, 80 positions take two rounds whether they are cut 32 by 3 or 9 by
9. The second is 16 roots and not 33, to compute, hash, send and store. `Course` always takes the
fewest segments that finish in the fewest rounds.

**Challenges and picks are not in the feed.** Their senders learn the outcome from the
acknowledgement. Everyone else needs only demands, dissections and verdicts.

**Fan-outs are chores.** A dissection starts the clock of every game waiting for it, and an overturning
returns every bond. Each act does at most 128 of those and leaves the rest to ticks. A challenger whose
clock has not started yet may still move, and loses nothing: its deadline is counted from when it is
told.

## Memory

The tree stays, but not in memory: see [dispute-memory](dispute-memory.md).
