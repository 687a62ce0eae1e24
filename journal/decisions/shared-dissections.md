# Shared dissections, and where the cuts fall

Current for sharing, and for where the cuts fall. A game in which only the server dissects is replaced by [game-tree](game-tree.md).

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
returns every bond. Each act does at most 128 of those ([one, in a large dispute](dispute-memory.md#what-had-to-go)) and leaves the rest to ticks. A challenger whose
clock has not started yet may still move, and loses nothing: its deadline is counted from when it is
told. That was not the whole of it: see [clocks that start late](deadlines.md#clocks-that-start-late).

## Memory

The tree stays, but not in memory: see [dispute-memory](dispute-memory.md).

## Against a dissection for each game

opML and the rollups' games answer each challenger apart. That design is built in commit 848e9b7 (`rules, player: give
every game its own dissections`), whose parent b13aca1 is the shared one that it was run against. It passes 100 simulated
runs. The tests that were written for sharing were not carried over.

It has every trick that still applies. The first win ends all games. The server works out an interval's roots once, and
sends them to each game that comes there. Challengers who are told the same story work out their pick once. Followers
hold their picks behind a game on the true line. The feed brings a challenger only its own dissections, and the first at
each interval. A game is named in 4 bytes. Its server may have 16,384 moves in flight, where the shared one had 2,048.

*Measured* under `tollgate load`, in turns, three seeds, on a 32-core machine with nothing else on it. Its host was busy:
the processors waited 50 to 280 s in each turn of 60 to 100 s. CPU and memory are the worst replica's, over the whole run.

| Workload | Design, arity | Verdict p99, s | Log, MB | Replica CPU, s | Replica, MiB |
|---|---|---|---|---|---|
| Storm | **shared, 32** | **2.65 / 2.23 / 1.68** | **50** | **11.6 / 12.4 / 11.7** | **269 / 268 / 271** |
| | per game, 32 | 5.91 / 5.04 / 5.80 | 202-206 | 17.4 / 16.3 / 17.5 | 538 / 484 / 478 |
| | per game, 8 | 4.48 / 4.17 / 4.55 | 112-113 | 14.9 / 16.0 / 14.8 | 425 / 423 / 416 |
| Scatter | shared, 32 | 14.1 / 11.2 / 10.2 | 173-177 | 24.6 / 20.1 / 19.8 | 704 / 642 / 700 |
| | per game, 32 | 10.5 / 6.4 / 10.2 | 196-238 | 18.2 / 14.0 / 18.5 | 423 / 436 / 410 |
| | per game, 4 | 5.1 / 3.9 / 18.4 | 54-129 | 11.1 / 10.4 / 27.1 | 287 / 282 / 430 |
| Siege (clearing p99) | shared, 32 | 16.1 / 13.9 / 15.7 | 231 | 30.0 / 27.0 / 28.3 | 580 / 582 / 615 |
| | **per game, 32** | **12.5 / 9.4 / 11.5** | 269-270 | **22.6 / 19.9 / 22.2** | **432 / 408 / 427** |

- The storm is `bench/run.py --short storm`: all 8,000 answers and 50 watchers, with no backlog.
- Scatter is that script's `scatter`: 2,000 wrong answers, each with one watcher and 49 accomplices who head for steps of
  their own. The siege has all its 60,000 games, but its cut-off is 5 s and not 25. In both, challenges began at 4 s.
- `--baseline` with the other commit's binary repeats the comparison.
- Every verdict was right and nobody honest forfeited. But 6 of the 9 shared runs and 8 of the 15 others **failed the
  1 ms limit**, by a check that read 1.1 to 12 ms. The cause was not traced; see [slow-checks](slow-checks.md).

**Sharing wins the storm, but not by 50 times.** By the medians the other takes 2.6 times as long, or twice at arity 8, and
writes 4 times the log. Held picks narrow the gap: without sharing, a follower costs one dissection and not a game's worth.

**Sharing loses when challengers scatter.** After two rounds nearly every interval has one game, so
sharing saves a seventh of the siege's log, and the siege takes a third longer, with a third more CPU and 40% more memory.
I did not separate the causes. The candidates: a row in the store for each dissection, a tree that is kept, challengers who
must ask the judge for dissections that they missed, and the narrower window of moves in flight.

**In both, accomplices slow a verdict**, probably because the server answers in order of deadline, so that the watcher's every
round waits behind theirs. They also compete with it for the machine's cores, and it is a race: one shared run on a busy
machine took 2.1 s and 19 MB of log. A lower arity seems to help, and was tried here on one design only.

**What else a game of its own does better.**

- It is simpler: 2,113 lines of rules against 2,315, and 850 of dockets against 1,082. There is no tree, no queue of games
  to wake, and no argument that a dissection must outlive its game. One move is owed in each game, at all times.
- When a game ends, its roots go. Only a marker stays, so that its challenge cannot be replayed. (That build also keeps no
  past rounds, so it could not tell a game's story to the explorer.)
- A challenger's next dissection always comes by the feed, so it never has to poll.

**What it does worse, beside the storm.** Its cost grows with the number of honest watchers, which is the number that we
want to be large. Each of them burns a fee for the first dissection and adds its work to the server's deadlines, so 50
watchers buy a silent cheater up to 50 times the delay. A liar can tell each a different story, and then they share no
work. Those three are reasoned, not measured.

So sharing stays: the storm is the main job, and the siege is inside its limit either way.

**A mistake on the way.** The first per-game build let a watcher hold its pick behind any game that was a round ahead,
accomplices included. Scatter then took 24 s, and 17 s once that was put right (one run each, on a busy machine).
