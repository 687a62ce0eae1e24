# Followers did not make the storm quick

**Verdict p99 is still about 1.3 times that of `81b9cd0`, against a goal of 0.4.** It was 1.4 times. The tenfold storm misses its 3.5 s and its 512 MiB. Refunds now meet their second.
Kept: [followers and the challenge of many answers](../decisions/followers.md), an order of challenges for each watcher, and larger writes to peers. Taken out: an order for each identity, and a control loop that waits.
A [later profile](../decisions/short-moves.md) found the parties' cores partly idle throughout.

All is *measured* on 32-core virtual AMD EPYC machines with no other work, unless it says otherwise. Their hosts were at times busy, and differ by a fifth, so compare only within a table.
The workloads are the short ones of `bench/run.py --short`: the whole storm, with no backlog. Other work on the judge and the engine landed between the tables.

## Results

Three turns on one machine. The builds are `09f5faa` with switches.

| Build | Verdict p99, s | Refund p99, s | Judge, CPU s | Parties, CPU s |
|---|---|---|---|---|
| `81b9cd0` | 1.23, 1.25, 1.01 | | 9.6, 9.1, 8.8 | 125, 122, 121 |
| One order of challenges for the process, which is nearest to what was kept | 1.40, 1.48, 1.55 | 0.58, 0.73, 0.75 | 9.3, 9.1, 9.3 | 103, 104, 100 |
| An order for each identity | 1.66, 1.62, 1.64 | 0.70, 0.71, 0.72 | 9.9, 9.5, 9.6 | 107, 105, 104 |
| The same, with shards that rest 0.5 ms when idle | 1.59, 1.68, 1.55 | 0.69, 0.59, 0.65 | 9.4, 9.6, 9.4 | 103, 105, 100 |

Just after followers landed, another machine gave 1.10 s, with no run of `81b9cd0` beside it. Whether later work lost ground is not known.

One run each, with an order for each identity, on a busy host. The stalling storm ran beside the silent one, both sieges and our scattered storm, **on the same cores**, so those figures are upper bounds.

| Workload | This build | `81b9cd0` |
|---|---|---|
| Silent: refund p99, verdict p99 | 0.31 s, 58 s | |
| Stalling: the same | 0.14 s, 124 s. Its log was 47 MB, the same as the prompt storm's | |
| Siege: clearing p99 | 43.5 s, 438 MiB | 30.8 s, 624 MiB |
| Scattered: verdict p99 | 11.8 s, 423 MiB | 5.3 s, 455 MiB |
| With faults: verdict p99, refund p99 | 1.90 s, 0.86 s | 1.33 s |
| Tenfold, sold in 55 s | 31.7 s, 691 MiB. On another busy host, with one order: 17.3 s, 682 MiB | |

Followers do not seem to be why the scattered storm is slower. On a shared Xeon, one run each, its p99 was 11.0 s (17.4 s of the judge's processor) before them, 9.6 s (18.2) just after, and 4.42 s (9.9) at `09f5faa`.
Two sieges side by side there took the judge 56 s before them and 58 s at `09f5faa`, and cleared in 79 and 97 s. That machine had four times as many busy threads as cores, and the second failed on the clock's readings of its checks.

Every run opened all its games, and none gave a wrong verdict or a forfeit. The storm with nothing shared was not run.

## Where the time goes

A profile of the storm just after followers landed, which made it a quarter slower. Milliseconds of processor time in its 1.4 s:

| Leader: rules | Raft | Signatures | Parties' connections | Log | A follower | The server | The watchers |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 860 | 770 | 380 | 320 | 80 | 1,500 | 5,900 | 8,000 |

The leader's two cores are nearly full throughout, and its profile is flat. The 104,000 moves and their 34 MB are most of it, and followers do nothing for those. The control loop is 250 ms of it.

The parties bind too. They need 4.6 s to play the games with no judge, and spend 14 to 16. A fifth of that is the kernel, mostly waking threads. With the replicas sharing 14 cores, the storm still took 1.24 s against 1.46.
All processes together spend about 25 s, so even 32 perfectly shared cores would take 0.8 s. The goal needs that sum halved.

One answer in 67 was traced from its challenge falling due to its verdict, which took 1,033 ms on average:

| Waiting for | ms |
|---|--:|
| Its first challenge to be applied | 250 |
| Its dissections to be applied | 210 |
| Its picks and its proof to be applied | 130 |
| A watcher's worker | 210 |
| The server's worker, and then its outbox | 120 |
| The feed, to both sides | 60 |

## What was tried

| Change | Verdict p99 | Kept |
|---|---|---|
| Twelve entries in flight, and four times the moves | 1.06 s against 1.10; on another host, with entries 4 ms apart, 1.61 against 1.39 and 1.43 | No |
| Arity 8; arity 16 | 1.36 s against 1.06; 1.35 against 1.39 and 1.43 | No |
| 2,048 answers in play | 1.38 s against 1.39 and 1.43. The median fell by a fifth | No |
| Eight shards; full batches only | 1.43 s; 1.38 s, against 1.46 | No |
| Writes of 512 KiB to peers, with the control loop put off while the cores are full | 1.39 and 1.43 s against 1.45 | The writes, with no gain shown |

Putting the control loop off is the commit `judge: the control loop takes no spare time from a replica whose cores are full`, 4a50a45. The loop then missed the stops that the checks met, and two runs of eight failed on their readings.

An order for each identity is `player: each challenger of a process shuffles for itself, as separate ones do`. It gave every answer a leader sooner, and the median refund fell from 0.37 s to 0.15. Probably every proof then waited for the last challenges.

## Wrong guesses

- That the 400,000 challenges were most of the storm. Followers already made no picks in a storm of a second, so only the constant cost of a challenge could fall.
- That the judge was the only bound.
- That the refunds were late because all watchers challenge in one order. Cheaper challenges were enough.

## Not tried

- A follower needs no roots to be safe, only to be prompt. A feed that gave it none would remove most of the bytes of a storm with many separate watchers. An accomplice who leads could then delay a verdict by a whole game. [The feed now holds them back](../decisions/audiences.md) for a response window at most.
- Two replicas could pass entries on to the other two.
- A worker could hand over several moves at a time, when they are short.
