# Fifty million answers

**The store's design holds at 50 million pending.** Memory is level, a claim costs a fifth more than at 14 million, and a replica answers in under 3 s after a power cut.
The one change is that a start now reads the filters of the index by id first.

## The benchmark

Five replicas would need 150 GB. So `cargo bench -p tollgate-judge -- pending` runs one replica's log, rules, checkpoints and store with no peers, and checks no signatures.
It has few accounts and large batches, so that the store, which is what can grow, is most of a claim. The process is killed, its files are dropped from the system's cache, and another
must answer from them. That one reads a thousand answers back and files 103,000 more, three times over.

## Measured

One run of `pending 50000000 2`, on a shared Xeon at load averages of 60 to 190, and not held to two cores. Its answers have two tokens, for lack of disk. So it says nothing about the many files that
[real tokens would make](../decisions/backlog.md#left-as-it-is). Each column is of the last two million claims.

| Pending, in millions | 2 | 14 | 26 | 38 | 46 | 50 |
|---|--:|--:|--:|--:|--:|--:|
| Processor time of a claim, us | 21.5 | 30.8 | 31.4 | 35.0 | 40.8 | 37.4 |
| Of making one, which is the same work throughout | 4.1 | 3.9 | 3.9 | 4.3 | 4.3 | 4.1 |
| Memory, MiB | 317 | 367 | 353 | 369 | 359 | 363 |
| Disk, MiB | 660 | 4,311 | 7,960 | 11,610 | 14,042 | 15,255 |

Memory never passed 376 MiB. The dearest column is a third over that of 14 million. The three restarts took 2.55, 1.74 and 2.43 s, and do not include rejoining, which needs peers.

An earlier run had 30,000 users and a batch for each claim. It took 44.1 us at 14 million and at most 53.2 later, and was stopped at 36 million because the shared disk was nearly full.
Its three restarts took **5.20**, 3.55 and 2.24 s. The first was on that full disk, under a load average of about 150, and had log to apply again. It was not traced.

## The filters

Every claim asks the index by id, whose filters take 10 bits an answer: 62 MB here, which is all of the store's cache. I expected that to be a cliff. It was none, probably because
a filter that has left the cache is one read from the system's. Beyond 50 million that will be most claims (*reasoned*).

A start reads files for a second, and took the newest first. At this size those are mostly answers, which no claim reads. It now begins with the end of each of the index's files, where
its filter lies. That was changed on reasoning before either run, and its gain was not measured.
