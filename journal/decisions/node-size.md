# How large a node is

Current.

## The problem

A game first narrows to one node, natively, and then to one step of it, in the VM. With 32 cuts a
round, each factor of 32 in either costs a round. Larger nodes also mean longer VM runs for both
players, and smaller ones more kinds of routine and more scratch to hash. Two sizes were built.

| A node is | Nodes a position: `tiny`, smollm2, 7B | Where it is |
|---|---|---|
| **An operator, with its narrowing** | **23, 275, 293** | The code |
| A layer; all that follows the last layer is one more | 4, 32, 34 | The commit `model: a node is a whole layer` |

The coarse one was given its best chance: with the closing nodes merged, smollm2 has exactly 32, and finds its node in one
round. It played and won whole games on all three models. Three of the model's tests fail at that commit: two name nodes by
number, and one holds `tiny`'s root, which covers the program.

## Both, measured

On a busy 32-core Xeon, side by side or in turns. The counts are exact. Processor time is for both sides' moves, without the
replay, from `cargo bench -p tollgate-adversary --bench dispute`.

| | An operator | A layer |
|---|---|---|
| `tiny`, 1,000 games of 105 + 23 tokens: rounds a game | **6.0** | 6.7 |
| Roots sent a game | 100 | **79** |
| Processor time a game | **0.86 ms** | 1.56 ms |
| Of that, in the VM | 0.44 ms | 1.09 ms |
| Short storm, three seeds: the judge's log | 50.0, 50.2, 50.1 MB | **45.4, 48.0, 46.2 MB** |
| Verdict p99 | **3.1, 3.5, 2.8 s** | 5.8, 12.4, 6.7 s |
| `load --floor`, the games, six seeds | 1.33, 0.92, 0.45, 0.53, 0.56, 0.44 s | 1.09, 0.78, 0.58, 1.35, 1.24, 0.89 s |
| smollm2, 6 games of 800 + 200 tokens: rounds a game | 7.2 | **6.5** |
| Roots sent a game | 166 | 170 |
| Processor time a game, beside 1.6 s for each replay | **65 ms** | 106 ms |
| `7b-shape`, 6 duels: rounds | **8 in each** | 9 in each |
| Processor time a duel, nearly all replays | 16 to 23 s | 15 to 20 s |

The load average went from 50 to 100 during the storms, and was higher for each coarse one, so their wall times and the floor's
show a direction at best. All 400,000 games were settled in each. One storm with today's nodes failed on a check that read 1,750 us.
The largest check is the same for both sizes.

**The operator stays.** A layer saves 8% of the log, but a storm's time is rounds and the parties' work, and it loses on both.
We had expected fewer nodes to mean fewer rounds. They do not: the steps of a position are the same however they are grouped, and
only the rounding up to powers of 32 differs. That happens to favour a layer for smollm2, by under one round of seven, and the
operator for the other two. What does not cancel is the work: a step in the VM costs far more than its share of a native kernel.

**Finer nodes** were only counted. A node for each matrix and head makes about 37, 640 and 1,400, which costs `tiny` and 7B a
round over nodes. No size can save `tiny` a round: its position has about 240,000 steps, and three rounds reach 32,768.

So queries, keys and values are one matrix, as are gate and up; all heads attend in one node; and the
narrowing to `i16` belongs to the node that makes the vector. `tiny` finds its node within a position
in one round, and the real models in two.

## Steps

Bounds at position 128, when this was written:

| Node | `tiny` | smollm2 |
|---|---|---|
| embed | 2,802 | 6,163 |
| each norm | 10,345 | 22,827 |
| qkv | 3,130 | 18,228 |
| rotate | 3,165 | 13,887 |
| attend | 25,025 | 80,522 |
| attention-output | 4,840 | 13,282 |
| gate-up | 14,218 | 58,092 |
| activate | 19,817 | 67,693 |
| down | 5,640 | 18,682 |
| logits | 4,647 | 927,858 |
| sample | 26,691 | 4,465,698 |
| finish | 358 | 5,245 |

Three rounds cover 32,768 steps, and four a million. One would expect the matrices to be the long
nodes. They are not: the block instruction does 128 products a step, while a norm or SwiGLU takes
about 40 steps for each number. Sampling is the longest, because top-p passes over the vocabulary 15
times, and attention overtakes the others as the context grows.

## Nodes that do nothing

Every position has the same nodes, so the judge gets a node's position and kind by one division. Before
the prompt's last position the output norm, the logits and sampling do nothing, and after the stop
rule all do nothing. The stop rule is in the last node, with the zeroing of scratch, so a finished run
is always at a position's end and its scratch is always zero.
