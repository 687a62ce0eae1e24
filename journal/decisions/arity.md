# A game is as wide as 64, unless more saves the server a move

**Current.** An arity above 120 is only a limit, within which each game is fitted. A new cluster has 250, and the last section says why 64 is the usual width within that. `--arity` stays, since clusters have been founded with it.

## The arity by the case

A stalled game lasts as long as the server's turns, and a distant one as long as its commits. With d dissections the server has ⌊d / 2⌋ + 1 turns. The proof [travels with the challenger's pick](parties-in-a-storm.md), so an odd d takes no more commits than the even one below it.
So a wider dissection pays only where it brings d down to an odd number, or past one. At 250 everywhere, the storm's moves took 39 MB for 17, and the storm a ninth longer.

Each game therefore widens the cheapest choice of its three stages that gives the fewest turns. That follows from the graph and the answer's lengths, so the judge and both players derive it, and the bound on rounds is known when the game opens.

| Answer, calculated | Widened | Dissections at most | The server's turns | Commits |
|---|---|--:|--:|--:|
| `tiny`, up to 64 positions | Nothing | 5 | 3 | 7, and 8 before |
| `tiny`, 65 to 250 | Positions, to one round | 5 for 6 | 3 for 4 | 7 for 9 |
| `tiny`, longer | Steps, to two rounds | 5 for 6 | 3 for 4 | 7 for 9 |
| 7B, 1,020 + 129 | Steps, to three rounds | 7 for 8 | 4 for 5 | 9 for 11 |

8,000 stalled 7B answers take 14.9 hours for 17.6. That is 15% less, and **misses the goal of a fifth**.

One run each, before duels, on a quiet 32-core machine: eight lone lies at 150 ms took 2.16 s in the median and 2.39 at most, where the last release was measured at 2.89. `storm-stalling` had a p99 of 106 s, where earlier builds had 104 and 109. **So it gained nothing,** against a calculated turn in four, and why is not traced. A wider move is allowed more time for its delivery, which is most of a deadline on `tiny`.

In the storm it leaves the p99 as it is, and may slow the median by a tenth. On a quiet 32-core machine, with [duels](duels.md), verdict p99 was 0.85 and 0.88 s by the case, and 0.93, 0.86 and 0.88 at 64. The medians were 0.65 and 0.62 s, against 0.57 to 0.60. On 1,500 of its answers the moves take 6.3 MB for 4.8, in 7,222 dissections for 8,076.

| Option | Why not |
|---|---|
| Choose by the judge's load, and tell the players with each assertion | On `tiny` nothing wider than this saves a further turn, and this does not slow the storm. So the load would have nothing to decide |
| One arity for all stages of a game | At 100, a node of 10,000 steps is cut 100 by 100. That is three times the roots, for a round that saves no turn |
| Give old clusters the new cuts, with a mark on the games that were open | Every party would have to be told of the mark. Instead an arity of up to 120, which is all that earlier releases allow, means what it did. Their open games need no migration, and they gain nothing |

A review by reading raised three things before it became the default.

- **The simulator's schemer and lying standby did not fit their cuts.** They do now, and its scenarios draw 250 where they drew 120.
- **The widest dissection does not grow with the lengths,** so a shorter answer could have a higher fee than the longest that a server had reserved for. A fee now prices every move at the usual width. A widened move takes up to 3 ms more to deliver than it pays for, and deadlines still count that. To price every move at 250 would have doubled the fee on `tiny`.
- **`floor.rs` times a move at 32 cuts.** That 249 roots fit a model's `move_ns` is still not measured. Each further root hashes only what has changed since the one before.

The model check cannot list every false dissection of 65 cuts. It checks the same shape in small, in `a_game_with_one_wider_stage_keeps_every_promise`: two rounds of two among the nodes, and one of three among the steps.

## What a fifth less at 7B would take

Neither of these was built, or model-checked. Each alone leaves four turns, and together they leave three, which is 12.1 hours (calculated).

- **Merged cuts.** After a first round among positions, cut what is left by nodes. That makes 6 dissections. But a root inside a position takes that position to be run again, so one move would run five. A registered model's floor allows for two.
- **The challenger dissects first.** The tree could stay as it is: the defender's first move is empty, and the judge makes it for the server when the contest opens. It costs a commit where the challenge does not carry the dissection, so it suits only games that it saves a turn.

## Why 64: the problem

On [the tree](game-tree.md), `quote` gave 18.2 hours for 8,000 stalled 7B answers of 1,020 + 129 tokens. The goal was 17. A staller gets one window for each two rounds, and the rounds follow from the arity.

### The options

A dissection has the fewest segments that finish in the fewest rounds. So a higher arity makes a move larger only where it saves a round.
All figures are calculated, by `Bisection` and `Outlook`. Roots are those that both sides compute in a whole game, at most, and so measure their hashing.

| Answer | Arity | Moves | The server's windows | Hours for 8,000 | Largest move, bytes | Roots |
|---|---|--:|--:|--:|--:|--:|
| `tiny`, 64 + 64 | 31 to 120 | 8 | 4 | 4.1 | 499 | 136 |
| 7B, 64 + 64 | 20 to 41 | 11 | 5 | 14.3 | 323 | 151 |
| | 42 to 120 | 10 | 5 | 14.3 | 675 | 220 |
| 7B, 1,020 + 129 | 20 to 33 | 12 | 6 | 18.2 | 323 | 159 |
| | 34 to 41 | 11 | 5 | 15.8 | 547 | 195 |
| | 42 to 120 | 10 | 5 | 15.9 | 675 | 264 |
| 7B, 6,300 + 250 | 27 to 61 | 12 | 6 | 29.0 | 435 | 218 |
| | 62 to 80 | 11 | 5 | 24.9 | 995 | 332 |
| | 81 to 120 | 10 | 5 | 24.9 | 1,299 | 438 |

Each deadline allows for the delivery of the widest move: 1.13 ms at arity 32, 1.29 at 64, 1.6 at 81 and 2.5 at 120.

### The choice

34 meets the goal, but only because 34 squared just covers that answer's 1,148 positions. Nine more tokens would lose the gain, and an average answer gains nothing.
At 64, two rounds cover 4,096 positions and four cover 16 million steps. A staller then loses a window on the average answer too, and a challenger's reserve there is a sixth smaller.
Past 64 no row of the table loses a window.

It costs up to two thirds more roots in a 7B game, and saves one or two moves, each of which may need a replay. The storm plays on `tiny`, whose moves do not change by a byte.
A cluster keeps the arity that it was founded with.
