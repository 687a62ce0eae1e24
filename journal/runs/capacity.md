# What a 7B marketplace needs

The target is 400 servers, 30,000 users and 2M answers a day, and ten times that. A *typical answer* here has a prompt of
1,020 tokens and an output of 129, the medians of Azure's public chat trace.

## Measured

The first table is of earlier builds, and was not repeated. One run each, on a 32-core Xeon (2.3 GHz, AVX-512 VNNI) that other jobs kept at a load average of about 50. A quiet
machine does better. `7b-shape` has Llama-2-7B's shapes and seeded weights, so it shows cost and not quality.

| What | Result |
|---|---|
| `7b-shape`, a 1,020-token prompt, one thread | prefill 16.3 tokens a second, decode 1.7; 7.1 GiB |
| The same, eight threads | prefill 61, decode 6.8; 7.2 GiB |
| A `7b-shape` dispute on a running cluster (`tollgate up`), 181 + 16 tokens | overturned 13 s after the receipt, in 8 rounds. The watcher used 11 CPU-seconds, replay included; the cheater, which still had its run, 1.6 |
| `testing/workloads/smollm2-storm.json`: 200 wrong answers, 50 watchers each, all on 13 cores | all overturned; verdict p99 2.1 s; largest check 2,873 bytes, slowest 353 us |

With AMX, on a 2.6 GHz Xeon that was as busy ([the journal](../decisions/tiles.md#against-llamacpp) has every run):

| What | Result |
|---|---|
| `7b-shape`, 1,148 positions as one prompt, with their commitment, on one thread | 23 to 26 core-seconds in three runs. The build before AMX took 71 beside them |
| A 512-token prompt, one thread | prefill 26 to 43 tokens a second, decode 0.8 to 0.9, with the machine five times oversubscribed |
| The same, eight threads | prefill 261, decode 8.0 |

A storm of 64 wrong typical answers, with 8 cores of an AMD EPYC on each side and no AMX, was [settled in 143 to 254 s](benchmarks.md#a-storm-at-7b) in three runs. Each answer cost the server 0.4 to 0.45 replays, and the watchers
1.4 to 1.5 with their check, which came to 62 to 74 core-seconds.

On [an H200](benchmarks.md#on-a-gpu), a typical answer is replayed in 31 ms, root included, and 64 buyers at once get 4,700 tokens a second. By arithmetic, one such GPU
could check every one of 2M answers a day, if nearly all were right.

The judge's own figures, which do not depend on the model, are in [benchmarks.md](benchmarks.md).

### 14M answers pending

`cargo bench -p tollgate-judge -- backlog`, with each replica on two cores of an AMD EPYC virtual machine of its own, 1 ms apart.
The answers have 127 random tokens on average. The machines had 16 GiB, which is room for the system to cache every file, so those were dropped before each
restart. In the second of the two earlier runs they were dropped every 5 s.

| What | Limit | At `9b1ad2b` | Earlier | Earlier, second run |
|---|---|---|---|---|
| A replica's memory at 1, 3, 7 and 14 million, MiB | level | 330, 397, 407, 408 | 320, 389, 389, 388 | 320, 381, 391, 395 |
| At its peak, restarts and refills included | 1,024 | 456 | 417 | 412 |
| Disk an answer beside two bytes a token, with its share of the 0.5 GiB log | 400 | 347 | 349 | 353 |
| Answering again after a kill, s | 5 | 1.0, 1.3, 1.5 | 2.5, 1.7, 1.1 | 1.6, 1.2, 1.4 |
| After a wipe, under 2,300 claims a second, s | | 64, 63, 138 | 76, 71, 67 | 61, 61, 66 |
| Receipt p99 meanwhile, ms | 50 | 20, 15, 10 | 17, 18, 16 | 13, 15, 16 |
| With all five up | | 10 | 12 | 10 |

Memory rises until the store's cache is full, at about 3 million. Of an answer's disk, 225 bytes stay after its tokens are pruned.
[The journal](../decisions/backlog.md) has what it took. The earlier builds kept no [reserve](../decisions/slow-checks.md#a-reserve-of-touched-pages).
In the refill of 138 s, copying the state took twice as long as usual. Why is not known.
Since a replica [reads its files at its start](seventh-check.md#did-reading-the-files-help), one more run took 3.0, 3.8 and 3.0 s to answer after a kill, and 437 MiB.

Those restarts are from before a replica [checked every row at its start](../bugs/bug-L4-journal-rot.md#what-it-cost). A start now takes as long as reading the state, and the limit of 5 s is not expected to hold at this size.

### 50M answers pending

`cargo bench -p tollgate-judge -- pending` files them on one replica's store, and cuts its power three times. That takes 30 GB of disk, or 16 with `pending 50000000 2`, whose answers have two tokens.
[The journal](fifty-million.md) has the figures.

### Whole games

`cargo bench -p tollgate-judge -- games` plays 40,000 lone games at once, and `games 200000` keeps that many open for five generations. `followed` has four million challenges on 80,000 answers.
Each restarts a follower while the games are only in its log. [The journal](../decisions/open-disputes.md) has the figures.

## Projected

Nothing below was run. It is arithmetic on the figures above.

A typical answer is 1,148 positions, so **70 core-seconds** to replay as one batch. A server that batches its buyers spends
a little more than that; one that decodes for a single buyer spends twice as much.

**With AMX it is about 25**, or 30 in the smaller batches that deadlines ask of a replay. The figures below are without it, so divide their cores by 2.3.
Decoding for a single buyer gains nothing, since memory is its limit.

| | 2M answers a day | 20M |
|---|---|---|
| Answers a second, mean and peak | 23, 230 | 230, 2,300 |
| Servers' cores at the mean | 1,600, or 4 for each of 400 | 16,000 |
| Servers' cores at the peak | 16,000, or 40 each | 160,000 |
| Watchers' cores to check every answer once | 1,600 | 16,000 |
| Answers pending, with a 7-day window | 14M | 140M |
| Disk a replica, at 2.3 KB of tokens and 0.3 KB of the rest | 37 GB | 370 GB |
| And for each year of settled answers, which are never deleted | 165 GB | 1.6 TB |
| Memory a replica | 0.4 GiB | The same, but see below |
| Refilling an empty replica in the first week, at the 105 MB/s measured | 6 minutes | 1 hour |
| Feed to each watcher, mean and peak | 0.1, 1.1 MB/s | 1.1, 11 MB/s |

**Watchers** have the whole window, so they need only the mean. They need not check everything either. Collateral is over
100 prices, so cheating loses money once about one answer in 100 is checked, secretly and at random: 16 cores. Fifty watchers
of 32 cores, each taking its own 2%, would check 64% of 2M answers a day.

**Windows.** The response window need only cover the network, since computing is counted apart: make it three round trips
of the furthest party or more. The challenge window must
cover the longest outage of all watchers together, and their catching up afterwards.

**The horizon bounds a verdict, once for each round.** A move on a typical 7B answer is worth 624 s at the floor speed, which is a quarter of one AVX2 core.
A server may have only as many answers pending as it could replay within the horizon at the speed that it has declared, and its deadlines are set for that speed.
With a challenge window of 1 hour, a horizon of 2 and an allowance of 4, the last of 8,000 wrong answers falls after 6.4 hours if the cheater is silent, after 24.9 if it
makes every move at the last moment, and after 27.2 if it stalls as well as we know how ([on the real rules, in simulated time](../decisions/reference-schedule.md)). The default horizon is twice the challenge window, which lets a server
sell all the time. So a window of a week gives bounds of two weeks and of five months.

**Prices.** Fees and the default tariff follow from each model's cost. `tollgate quote` works them out, and [security.md](../../testing/attacks.md#the-amounts) has a table.

## Where one log stops being enough

Not at 2M a day. At 20M, claims are within what the judge takes: a typical one is two pieces, so 4,600 pieces a second at the
peak. Three other things give way first.

1. **The feed.** Fifty watchers at the peak are 550 MB/s, or 110 from each replica: a gigabit link, and much of two cores. A
   watcher that samples needs only the tokens of its sample, but asking for those would tell the judge which they are. Relays
   that pass the feed on would lift this limit without touching the log.
2. **Replacing a replica.** It takes an hour, and five more for each year of settled answers, with one failure fewer to spare
   meanwhile. It starts again if the leader changes, and the leader keeps all its log until it ends. Dropping settled answers'
   rows after some months would bound that; the judge would then no longer know their ids.
3. **The store.** The filters of the index by id, whose keys are random, outgrow the cache at some 50M answers, settled ones
   included. Each claim then costs a read from the system's cache or the disk, and no more memory. And 370 GB is over 10,000
   files, where the store's bookkeeping, which is quadratic in them, would take seconds for each flush.

Past that, split by **user**. An answer touches one user, one server and its own challengers, and no other answer, so each
shard can be a whole judge with its own log, clock and ledger. A user's balance and purchases live on one shard, so nothing is
paid twice. Servers and watchers stake on each. The one thing that does not split is owed work: a party could be besieged on
every shard at once, so with *n* shards it needs the sum of the speeds that it has declared on each.
