# Pruning games and proofs

Current.

## The problem

A replica kept every settled game and step proof for good. Six storms left 220 MiB of them, beside 17 MiB for the answers themselves.
Now that a mirror [keeps them](archive.md), the judge need not.

## Options

They were reasoned about, from what [pruning tokens](backlog.md) had shown. Only the last was built.

| Option | Why not |
|---|---|
| A cursor that deletes each dispute's rows, some in each tick | The store is log-structured, and these tables are written in nearly ascending order. A deletion adds a tombstone, and old files are not compacted again, so the disk would grow |
| A retention setting, as for tokens | The judge cannot know whether any mirror has the games |
| **The operator's act moves a mark. Queries stop there, and the store drops whole files below it** | Chosen |

The plan had been to spread metered steps over ticks. With a mark there is no work to spread: the act reads no row and writes none.

The mark may not pass an answer that is inside its window, or has a game, an audit or a chore open. So one stalled dispute holds pruning up until its deadlines pass.

## Why every act stays safe to repeat

A lost game was kept so that a replayed challenge could not start it again. But that matters only while the answer is pending. Once it is settled, its own row refuses
every move, and no rule reads the dispute. A replayed claim finds the purchase, which also stays. A test replays every act of two whole games over a store that panics if a pruned row is read.

## The newest file

`fjall` tells from a table's newest file how much of its journal it may delete. Answers are not settled in order, so that file can be among those dropped, and the journal could then never be deleted.
A row with a key after every answer's is therefore written to a new file, and left out of exports.

It was first written before the drop. On a replica and on the mirror, 43 MiB of pruned proofs then stayed in one file, which a compaction had evidently merged it into. It is now written after the drop.

## Results

Six storms of 8,000 answers and 50 watchers each, by `tollgate load`, and then `operator prune --older-than 0s` and `operator hashes`. The figures are `du` of each replica's state, in MiB.

| One run each, on a busy 32-core machine | Before | After |
|---|---|---|
| The filler before the drop. Games took long, so many dissections were saved | 260 to 316 | 95 to 145 |
| **The filler after the drop** | 168 to 178 | 35 to 46 |

In the second run the four tables of games were left empty on every replica and on the mirror. That is 2.9 KB saved for each answer with 50 games.
An answer that nobody disputed or audited has nothing to prune.

The state's journal, of up to 64 MiB, is in every figure. One storm alone fits in it, and pruning that saved nothing. The replicated log has its own retention, and is not counted.
The five hashes agreed after each pruning, and the mirror found no deviation.

A file that spans the mark stays whole, so up to 64 MiB for each level of each table can be left until a later pruning. The table of open disputes is not pruned, and its dead rows wait for a compaction.
