# The judge's moves beside etcd's puts

## The question

The goal was moves at ten times the rate at which a five-member etcd takes batched puts. **It is missed**: picks go at 6
to 8 times etcd's rate, and the moves of whole games at about etcd's rate.

## How it is measured

`bench/run.py etcd` runs `cargo bench -p tollgate-judge -- moves`. The judge goes first and then etcd 3.4.23 (Debian's), on
the same five pairs of cores, the same disk and the same kind of certificates, with TLS and fsync on.

- **Picks** are the cheapest moves. One game on each of 8,000 answers has had all its dissections. Then 49 more follow it,
  with 3.1M picks of 11 bytes.
- **Whole games** are the dearest mix: 40,000 games, each alone on its answer, with a challenge, 8 dissections, 8 picks and
  a proof. A move is 216 bytes on average. Challenges count as moves. The model is a toy, so the step is a cheap one.
- Every act's outcome is checked, and then every answer is read back, with its verdict and each game's round.
- etcd gets rows of the same sizes, over gRPC, at its leader. One row is read back from each transaction, at that
  transaction's revision. The client is a few messages in the benchmark itself, so nothing was added to the dependencies.

A put is not a move. The judge also checks signatures and rules; etcd also keeps every revision, indexed, in a B-tree.
Nobody follows the feed and nobody watches a key, which spares both. Each figure is from a few seconds, not a steady state.

## Giving etcd its best

About twenty settings were tried, on a busy machine, with 11-byte rows. Two runs of one setting could differ twofold, so
only the first row is clearly apart.

| Puts in a transaction | Other settings | Thousands of puts a second |
|---|---|---|
| 128, etcd's limit by default | new keys | 74, 88, 99 |
| 512 | new keys | 136 |
| 512 | new keys, `GOGC=400` | 112, 177 |
| 512 | the same keys each time | 142, 232 |
| 512 | the same keys, `GOGC=400` | 162, 163 |
| 512 | the same keys, `GOGC=800`, the store committed only every 100,000 puts | 95 |
| 2,048 | the same keys, `GOGC=400` | 135, 164 |
| 2,048 | and the store committed every 2,000 puts, not 10,000 | 111, 253 |
| 8,192 | likewise, 4 in flight | 219, 231 |

Between 8 and 128 transactions in flight made no difference that showed. Since the search could not choose, the trial runs
512, 2,048 and 8,192 with the last rows' settings, each on a new cluster, and **counts etcd's best**. The judge gets one try.

## Results

*Measured* on a busy machine, each run on the build of that moment. Thousands a second.

| Run | Picks | etcd | Times | Whole games' moves | etcd | Times |
|---|---|---|---|---|---|---|
| Batches of 4 KiB; etcd with one setting, 512 new keys | 603 | 109 | 5.5 | 80 | 106 | 0.75 |
| Batches of 32 KiB | 726 | 137 | 5.3 | 136 | 79 | 1.72 |
| The same, a few commits later | 689 | 177 | 3.9 | 70 | 107 | 0.65 |
| Later still, under `perf` | 832 | 187 | 4.5 | 88 | 66 | 1.34 |

On a quiet machine, after the [work on the storm](storm-second-pass.md), picks went at 6.2, 7.7 and 7.7 times etcd's rate, and whole games at 1.0, 1.2 and 1.2.

An early trial had etcd at 71,000 puts a second, with its default limit of 128 in a transaction. Against that, picks
alone would about meet the goal. That would be a comparison with a badly driven etcd.

An etcd user could also pack many moves into one value. With values of 4 KiB, etcd took 52 to 83 MB a second, where the
judge took 15 to 29 MB of whole games. That is a log and not a store of games, but it shows that the judge's lead in picks
comes from doing little for each, and not from a faster log.

## Why it is missed

The leader's two cores are the bound. A pick cost a follower 0.9 to 1.3 us
and the leader 1.5 to 2.0 us. Ten times etcd's best, 2.5M a second, would leave the leader 0.8 us. A move in a whole game cost
a follower 7 to 21 us: it brings 20 times the bytes, and new intervals and rows.

One profile of all five replicas, over both parts, shows no single cause: the rules' thread 37%, the store's threads 23%,
consensus and its log 19%, the parties' connections 10%, signatures 8%. The largest function is the kernel's clearing of
fresh pages, at 12%.

The whole games also took each replica to **about 1 GiB** (921 to 1,110 MiB), from 300 MiB after the picks. All 40,000 are
open at once, with 155 MB of moves in five to ten seconds. That was [traced later](../decisions/dispute-memory.md#forty-thousand-whole-games), and is now [about 830](../decisions/dispute-memory.md#a-checkpoint-in-every-round).
