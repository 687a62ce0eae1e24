# A restart that does not read every row

Current.

**A start now shows from sequence numbers that no write is missing, and leaves the rows to a scrub.** With 14 million pending it answers in about 2 s, where reading them all takes 17.

## What the reading was for

[Damage to `fjall`'s files](../bugs/bug-L5-list-of-files.md) could leave rows that no checkpoint ever had, so each start held every table against a digest. That covered three kinds of fault.

| Fault | What catches it now |
|---|---|
| A damaged block | Its checksum, at the first read. The replica stops before it answers |
| A damaged list of files, or a missing file | The same check at a start as before |
| A journal that has lost a batch, or a table's folder from another time | No read would notice, so this needed something new |

| Option for the third | Why not |
|---|---|
| Serve at once, and check the digests in the background | A row that was missing could change an answer meanwhile |
| A row in each table with its last checkpoint's number | It misses a batch that is lost before one that survives. It would also make all files of ascending keys overlap, so that each compaction rewrote them |
| A digest for each range of keys, checked at first use | Ids are random, so the first few thousand claims would read the whole index |
| **Each checkpoint lists the batches that lie beyond each table's files** | Chosen: `store/recent_writes.rs` |

A start holds that list against the journal. It still reads a table that fails, or that is under 32 MiB.
`fjall` merges a journal into the files as it opens, so a second start would see no gap. The file `check-all-rows` therefore exists from before the opening until the check has passed, and after any failed read.
A start that finds it reads everything. So does one that follows a kill in the middle of a start.

## Measured

`cargo bench -p tollgate-judge -- pending 14000000 TOKENS`, once each, in the test profile, on two cores that other work shared. It has no peers and keeps almost no log.
A real replica also reads up to 512 MiB of log, and rejoins. Neither is in these times.

| | On a disk, with the cache dropped; 2 tokens | In a memory file system; 127 tokens |
|---|--:|--:|
| Three restarts, s | 1.67, 2.14, 1.78 | 3.38, 4.49, 2.97 |
| One that reads every row and file, s | 17.4 | 21.5 |
| Processor time of a claim at 2 and at 14 million, us | 22.5, 29.5 | 19.3, 25.5 |
| Peak memory, MiB | 437 | 460 |
| Disk, MiB | 7,613 | 10,752 |

The second column came first, on a busier machine, and while warming the cache still took its whole second. That now ends at 256 MiB. I did not measure the two causes apart.

## What the damage campaign found

The random campaign now treats every table as large. In 6,000 cases no wrong row was returned, and in none did only a digest show the damage.

Case 2,075 found an older hole. No scan reads a file's Bloom filter, so a replica with a damaged one passed its check at every start, and stopped at its first claim. The check and the scrub now hold whole files against their checksums.
Case 2,783 broke my new assertion that a refused state never opens again. A compaction reads no filter either, and had replaced the file. The test now asks that the file be gone and every row right.

## The store's cost for a claim

A profile of `pending 1000000` put a quarter of a claim's time in asking the index by id for a key that it lacks: once for the claim, and again for its checkpoint. Most of that was the memtable's skip list, which has no filter.
One Bloom filter of 16 MiB over all the keys took a claim from 26.8 and 23.9 us to 16.5 and 18.9, by turns in the test profile on a busy machine. That is the rules, the log, the store and the payloads, without signatures.
After a restart the first scrub fills it, and until then a claim costs what it did.

A short claim causes about 1.6 KB of writes, of which 805 bytes stay. At 25,000 a second, 25 us is a third of two cores. Whether a checkpoint delays receipts was not measured.

## 140 million on paper

That is 17 hours at 2,300 claims a second. All of this is *calculated* from the figures above and in [segments](segments.md), for each of the five replicas.

| | 127 tokens | 6,500, a third repeated | 6,500, none repeated |
|---|--:|--:|--:|
| Rows, at 285 bytes | 40 GB | 40 GB | 40 GB |
| Payloads and their index | 73 GB | 1.5 TB | 2.0 TB |
| A disk that leaves a third free | 170 GB | 2.3 TB | 3.1 TB |
| Written each day, at 2,300 a second | 0.3 TB | 2.3 TB | 3.0 TB |
| One scrub of the payloads, at 4 MiB a second of tokens | 5 hours | 5.5 days | 5.5 days |
| A refill or a backup, if it ran at 100 MB a second | 20 minutes | 4.3 hours | 5.7 hours |

- **Memory** does not grow with the answers, but for a few bytes for each of up to 7,500 segments.
- **A start** opens each of about 1,500 table files twice, which should add about a second. Its other parts are bounded. One that reads every row takes three minutes.
- **A replica counts as whole** only once it has read the payloads' index, which is 2.2 GB. It serves meanwhile.
- **The first limit is the index by id.** The filter in memory is then full, and rules nothing out. The tree's own filters take 175 MB, against a cache of 64 MiB, so each claim reads a few from the system's cache.
  In 1 GiB they compete there with the open segment. A replica of this size should have 2 GiB.
