# The default arity is 64

## The problem

On [the tree](game-tree.md), `quote` gave 18.2 hours for 8,000 stalled 7B answers of 1,020 + 129 tokens. The goal was 17. A staller gets one window for each two rounds, and the rounds follow from the arity.

## The options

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

## The choice

34 meets the goal, but only because 34 squared just covers that answer's 1,148 positions. Nine more tokens would lose the gain, and an average answer gains nothing.
At 64, two rounds cover 4,096 positions and four cover 16 million steps. A staller then loses a window on the average answer too, and a challenger's reserve there is a sixth smaller.
Past 64 no row of the table loses a window.

It costs up to two thirds more roots in a 7B game, and saves one or two moves, each of which may need a replay. The storm plays on `tiny`, whose moves do not change by a byte.
A cluster keeps the arity that it was founded with.
