# A restart that does not read every row

**A start now shows from sequence numbers that no write is missing, and leaves the rows to a scrub.** It read them all before, at 0.6 to 1.7 s for each million answers.

## What the reading was for

[Damage to `fjall`'s files](bug-L5-list-of-files.md) could leave rows that no checkpoint ever had, so each start held every table against a digest. That covered three kinds of fault.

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

## What the damage campaign found

The random campaign now treats every table as large. In 6,000 cases no wrong row was returned, and in none did only a digest show the damage.

Case 2,075 found an older hole. No scan reads a file's Bloom filter, so a replica with a damaged one passed its check at every start, and stopped at its first claim. The check and the scrub now hold whole files against their checksums.
Case 2,783 broke my new assertion that a refused state never opens again. A compaction reads no filter either, and had replaced the file. The test now asks that the file be gone and every row right.

## The store's cost for a claim

A profile of `pending 1000000` put a quarter of a claim's time in asking the index by id for a key that it lacks: once for the claim, and again for its checkpoint. Most of that was the memtable's skip list, which has no filter.
One Bloom filter of 16 MiB over all the keys took a claim from 26.8 and 23.9 us to 16.5 and 18.9, by turns in the test profile on a busy machine. That is the rules, the log, the store and the payloads, without signatures.
After a restart the first scrub fills it, and until then a claim costs what it did.
