# A dispute between two players has a short form

**Current.** While only the server and the first challenger move, a dispute is a *duel*: one flat record and one row. Any other act unfolds it into [the tree](game-tree.md). A replica of a large market also keeps touched memory for a storm.

**The thread takes half as long in a replay.** In the replicas of a run [on 60 machines](../runs/where-the-time-goes.md) it took 0.3 to 0.6 s, where it had taken 1.0 to 1.2. That **misses the goal of 0.2 s**. On a quiet 32-core machine a storm's verdict p99 was then 0.96 to 1.00 s, for a goal of 0.43. It had been 1.01 to 1.17 [in a larger market](../runs/where-the-time-goes.md#the-storm-on-one-machine-with-duels).

## The problem

[Tuning the tree](rules-thread.md) left a flat profile, and a thread that was still busy for 0.62 to 0.69 s of a storm of 1.08. A game took 6 KB in four lists, about 32 deferred steps to unwind, and a hash for each dissection. All of that is there for crowds, volunteers and forks, and a storm has none.

## The design

| Part | What it does |
|---|---|
| `game-tree/src/path.rs` | A tree with no branch is a list of spans. It gives the assertions and stances that the tree would have |
| `rules/src/disputes/duel.rs` | The record. What a backup needs lies in its first two cache lines |
| `rules/src/disputes/duelling.rs` | The three acts that a duel takes: a challenge, the move that is owed, and a proof that fells the answer |
| `rules/src/disputes/debts.rs` | Clocks and their events, which both forms share. So do the payout, the verdict and the narrowing of a span |

- **A duel declines, and does not judge.** Whatever it declines goes to the unfolded tree, which alone says what is legal. If the tree refuses too, the duel stays as it was. The one exception is a repeated challenge, since a party that hedges sends thousands.
- **The form is part of the state.** The log alone decides when a duel unfolds, so replicas have the same rows and the same readings on the work meter.
- **No dissection is hashed** until a second player may need to find it. An ended duel's row has no hashes.
- **An ended duel goes to the store in the check that ends it,** as about 1.3 KB.
- **No row of an earlier release changes.** A duel's row begins with eight bytes that no answer's number has. Open games of `89623a48` are trees, and go on as such. `a_market_of_89623a48_goes_on_whole_after_an_upgrade_that_is_killed_again_and_again` plays one to its end.

These unfold a duel: a move by a backup, a named dissection, a volunteer, a late or slow player, a lost challenge, an audit, a contradiction, a challenge under new terms or from a key that may not read every answer, the end of the challenge window, a 512th backup, a proof with over 64 backups, and more than 12 dissections or 16 KiB of them. A query unfolds a copy.

### Why the model check still covers it

A duel is not a second game. `crates/rules/tests/rules/duels.rs` gives the same acts to two judges, one of which has no duels. Outcomes, events, queries' replies and rows must be the same, byte for byte once the duel has unfolded. It follows every line of picks of the toy model, tries each disturbance at each move, and lets players take any time. Half of the seeds of `random_play` make the same comparison. A recorded storm gave the same hash of results before and after.

The tree lost its own short ways with this. It again withdraws every stance of a fallen answer, in the rules and in the model check, which had passed over those with no debt. It is no longer prefetched, and its backups are booked one by one. So a storm in which backups move is slower than before by about what [those saved](rules-thread.md#each-change), which was not measured.

## Each change

`benches/replay.rs` on one recorded storm: 400,000 challenges, 51,318 moves and 8,001 proofs at arity 64. The builds took turns on three cores of a crowded machine with AVX-512, without link-time optimisation. So only the ratios mean anything.

| With all above it | The thread, ms | Page faults |
|---|---|--:|
| `0efbbdc5` | 636, 765, 740 | 32,300 |
| Duels | 402, 447, 420 | 23,500 |
| Touched memory, and dissections decoded in place | 318, 345, 343 | 1,650 |
| Sets of disputes as words of bits | 324, 312, 354 | 1,600 |

The last gains nothing that three runs can show.

### Touched memory

A first touch of a page took some 4 us, and a storm with duels touches 94 MB. Huge pages would cure that, but were [tried](../runs/storm-second-pass.md) and gave checks of 10 ms. So while it is calm, the rules' thread touches 128 KiB after each entry, up to 12 KiB for each pending answer and 96 MiB in all. It frees that as disputes grow, and the allocator hands it out again.

It costs an idle replica of a large market up to 96 MiB, out of the room that is set aside for disputes. It does nothing for a storm's growth past that, nor for a storm that comes within seconds of a start or of another storm. Markets with under 2,048 pending answers keep none.

## What was checked

The count of instructions holds with 100,000 games: no challenge runs over half of what it pays for, unless its dispute is on the disk. That test has no verdict in a duel with many backups, and no unfolding of the largest duel. No check was timed by the clock.

Five planted bugs were moved to follow their lines, and apply. None of the planted bugs was hunted again, and none was planted in a duel.

## Not built

| Option | Why not |
|---|---|
| Backups as a bitmap for each challenger | A backup in a duel's list is now 4% of the thread, and a verdict with all its releases 6%. Ranks would need a second record |
| Events as batches | Each party gets different events: backups hear almost none. What is dear is keeping each dispute's assertions for a later audience |
| A duel as a cache only, with the tree's rows | No new row, but every verdict would have to hash the dissections and encode 3 KB |
| A lower cost for a challenge in credit | At an eighth, with wider windows too, a storm's p99 stayed at 0.87 to 0.88 s. Challenges are all in by 0.33 s |

## Wrong guesses

- **The tree was most of the thread.** It was two fifths. The feed, the store's buffer, decoding and hashing were as large together, and a duel does nothing for them.
- **A second form would need a model check of its own.** To be the same as the tree in every observable way is easier to test, and says more. It took copying two habits of the tree: its alarm that rings early, and its loose bound on deadlines.

## What stands in the way

The profile is flat again, and most of it waits for memory. Shares of the thread in the replay:

| | | | |
|---|--:|---|--:|
| Who hears each event (`audience.rs`) | 13% | Decoding | 6% |
| The store's buffer: 24,000 rows put, and 16,000 looked up | 11% | Verdicts and payouts | 6% |
| Prefetching, which waits for the page tables | 9% | First challenges | 5% |
| Moves | 9% | 392,000 backups | 4% |
| Ended duels' rows | 8% | Outcomes, and the work meter's laps | 5% |
| BLAKE3: seals, the log and the results | 8% | Claims, and all else | 16% |

Three changes would each take about a tenth, by that table. None is measured.

- Audiences could ask the duel for the assertions that they repeat, and keep no copy.
- Rows that are written once could wait in a list, and be sorted by the checkpoint's thread.
- The threads that check an entry have its seals already, and could hand over the hash of its public form.

## Rows that were read twice

A random case of the hostile crowd found a check that loaded nine rows, where eight are allowed. A challenge of an answer whose earlier dispute had ended read its two rows to see whether a duel could open, and the long form read them again. What the first look finds is now kept. The case is among the test's saved seeds.
