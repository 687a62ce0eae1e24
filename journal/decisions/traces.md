# Traces: any root, from the order and the output

Current, with the changes in [replays-on-all-cores](replays-on-all-cores.md) and [backends](backends.md).

[Later](replays-on-all-cores.md), replays came to borrow idle cores, to run only as far as they are asked about, and to keep more when they shed. Lies [became a wrapper](backends.md#lies-are-a-wrapper).

## The problem

A player must be able to state the root at any node and any step, and prove any step, without having
stored a trace. In a storm each side does so for 8,000 answers at once, so this work is a floor under
the time to a verdict.

## What a replay keeps

Only the cache, the output, and a tree with one node for each row of the cache. Both only grow, and
scratch is zero between positions, so the memory at the start of any position is a prefix of what is
kept. Each kind of question then costs what its depth needs:

| Question | How | One side of a `tiny` game (measured) |
|---|---|---|
| Is the claim right? | one batched prefill, with the claimed output as a guess | 783 us |
| Roots between positions | prefixes of the cache's tree; nothing is run | 16 us, 2 rounds |
| Roots between nodes | that one position again, natively | 80 us, 1 round |
| Roots between steps | that one node, in the VM | 140 us, about 3 rounds |
| The proof | from the last checkpoint | 14 us |

That is 250 us beyond the replay, or 2 s of one core for a side's 8,000 games. The figures are from
`cargo bench -p tollgate-model --bench dispute`: 105 + 23 tokens, the mean over 300 random targets of the
best of five runs. The machine was shared, and busier moments gave up to 370 us. The caches are warm
there, which in a storm they will not be. In a profile of it the engine's kernels take two thirds,
hashing 8%, allocation and copying 7%, and the interpreter 5%.

A wrong answer costs more than the first row: from its first wrong token on, the guess is useless and
the replay decodes. It has to, because a liar may post true roots far beyond its lie.

## Thirty roots at once

The roots of a dissection differ by a few leaves each. Three ways to hash 31 versions of 8 KiB, with two
leaves changed in each (measured):

| | |
|---|---|
| Hash each version whole, with SIMD | 85 us |
| The hashes of updating two paths a version, one at a time | 50 us |
| **Find the changed leaves, then hash all versions a level at a time** | **24 us** |

Updating a path is the textbook answer, but each hash waits for the one before it, and 15 of 16 lanes
idle. `merkle::History` plays all the versions through one level before it goes up to the next.

It first found changed leaves only by comparing bytes. I had put that at 2% of a replay and its game, but a storm has
no replays, and there it was 10% of a side's work. Now the interpreter sets a bit for each leaf that it writes, and only
those are compared. Between nodes it still compares everything, since the native kernels write where they like. The five
segments' histories go up side by side too, and a call with seven inputs is padded to eight lanes.

## Resuming

Each question lies within the last, so it is tempting to keep a snapshot at every cut. That is 31 copies
of scratch for each of 8,000 replays (reasoned: 2 GB). A replay keeps one machine instead, at the start
of the interval last asked about, and runs at most that interval again.

The first version also kept the memory at the last node. It went when replays moved to the native
engine: it saved half a position's work once or twice a game, and would have held a second copy of the cache.

## No copies

A look inside a position used to start from a copy of the cache up to there, and every question about steps gathered the
earlier rows for the VM. Neither was needed. A node never looks at a later row, so the position is run again in place, with
its own row zeroed and put back afterwards. And only attention reads earlier rows, so only it got them, until
[that copy went too](#attention-in-a-long-answer).

The copies were few microseconds. What they cost was fresh memory in many sizes, on every worker thread
([players and dockets](players-and-dockets.md#shards)).

One core of a busy Xeon, `tollgate load --floor` on 1,000 answers, three runs each; the games' time as a share of the
replays', which the same noise slows:

| | Games / replays |
|---|---|
| Before | 0.25, 0.25, 0.39 |
| No copies, histories side by side, a better `mac8` | 0.22, 0.23, 0.32 |
| Also marks, and a liar that remembers what its edit did | 0.16, 0.17, 0.17 |

The allocator and the engine changed in the same hour, so not all of that is these changes'. What is left is flat: the
interpreter a quarter, hashing a quarter, the native kernels an eighth.

Reasoned about and not built: snapshots at the cuts would save a third of the interpreter's steps, for some 20 KB more in
every game. A challenger could stop at the first false root, for about a tenth of its work.

## Attention in a long answer

The engine keeps its cache in panels, and the VM reads it by rows. So each question about the steps of attention gathered all the earlier
rows: 4 GiB at 7B, in no budget. A challenger could steer there on every worker at once.

| Option | |
|---|---|
| Count the copy in the budget | Reasoned only. It halves the answers that fit, and the copying stays |
| Gather only the node's layer | Reasoned only. Still 128 MiB, and a proof's path needs a whole row |
| Ask the cache for one leaf at a time (`vm::Past`), and remember the last | Built. A block instruction reads half a leaf, so this saves every second gathering at 7B |
| **The same, remembering nothing** | Less code, and it could not be told from the last: 0.63 s in one run, against 0.77 to 1.42 |

A proof gathers the one row that its leaf lies in. No root or proof changed.

Measured on a busy machine, on 7B's cache (32 layers of 32 heads of 128) with narrow weights and 8,191 rows of noise. It is one side's five
dissections and proof in the last attention, which has 17.7 million steps. Every root and proof was the same before and after.

| | Peak memory beyond the trace's 4,096 MiB | Processor time |
|---|---|---|
| Before, three runs | 4,096 to 4,098 MiB | 37, 38 and 53 s |
| After, four runs of the two kinds | 2 to 3 MiB | 0.6 to 1.4 s |

I had thought of the copy as a matter of memory alone, but it was nearly all of the time too.

It is not quite free on `tiny`. Callgrind counts 0.26% more instructions in the `dispute` bench, and 2.6% more in its questions about steps,
which is some 3 us a game. Most of that is not gathering: with a call in it, the interpreter's loop keeps one more value on the stack. Two
other ways to write the read did no better. It does not show in `tollgate load --floor` on 2,000 answers and one busy core. In sixteen turns each, the games took a median of
0.159 of the replays' time both before (0.11 to 0.21) and after (0.13 to 0.25).

## Traces in hand

The copy was only half of it. The budget covered the traces that wait, and not the one that each worker holds. So challenging 32 long
answers at once made a 32-core server replay 128 GiB at 7B, with no steering at all. Claiming as many did the same to a watcher.

Now the traces in hand have a quarter of the memory, and each counts from the start at the size that its lengths imply. When that is full,
only the most urgent move is taken, one at a time. Deadlines are set for one processor that does just that, so nobody forfeits for it.
It may overdraw by two traces: the one that filled it, and the most urgent, which must not wait behind games that were taken out of order.
A watcher's checks have another quarter, and so have [a server's sales](selling.md#memory).

Fewer workers for a large model would have been simpler, but would have slowed every short answer for fear of a long one. A storm on `tiny`
has a few megabytes in hand, and never meets the limit. This was tested with small limits, and not run at 7B.

## Shedding

A `tiny` trace is 41 KB, of which the cache is four fifths. But the first two rounds of a game need only a root for each
position, and the rest only the rows *before* the disputed one. So a trace that must make room keeps its tokens and those
roots, some 6 KB, and later reads its own tokens as a prompt, up to that position. Nothing is decoded or sampled, and on
average half is left out. A liar keeps its one edited row too, since no tokens imply that.

The cache sheds its oldest traces before it drops any. Shed ones may take three quarters of it, or a server that had run
for a day would have no whole trace of its latest answers.

## Lies

A cheater is the same replay with one `Edit`: a word flipped after some step, from which the run goes on
correctly. An edit may touch only what its own position writes. Letting it reach an earlier row of the
cache would have broken the rule that history is a prefix, and gained nothing: to the game, every lie is
a first step whose result is wrong.

## Known weaknesses

- The memory for traces in hand is a share of the machine's, whatever else runs there, and no flag sets it. Fewer `--threads` hold fewer.
- The prover assumes that no routine writes to an earlier position's cache. It panics otherwise.
  The judge assumes nothing of the kind. Only a model's own program is ever proved.
