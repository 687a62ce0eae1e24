# Where a replica keeps payloads

Current. How the files are written is replaced by [direct-writes](direct-writes.md).

**Payloads are appended to segment files, and found through an array indexed by answer number.** A fresh token of the workload `agents` takes 2.4 bytes, where the goal was 6.
A start reads only the last few seconds' payloads. The code is `crates/segments`. Since [direct-writes](direct-writes.md), only long payloads share chunks.

## The problem

A claim's tokens were written three times: to the log, to the store's journal, and to a table's file. At 2,300 claims a second of 6,500 tokens, each copy is 45 MB a second.
Once tokens left the log they needed a place of their own, with awkward needs:

- A payload arrives before its claim has a number, and may never get one.
- It must be flushed before its entry is appended, so a write is on every receipt's path.
- 14 million may be live in 1 GiB. A table in memory from id to place would take 600 MB.
- Nearly all expire in the order in which they came.

## Options

None but the last was built, so the reasons against the others are *calculated*.

| Option | Why not |
|---|---|
| A table of the existing store, keyed by id | Random keys are rewritten by every compaction, and each needs its own deletion |
| That store's separate files for large values | Each value still goes through its journal first, and a flush would queue behind a checkpoint of 8 MiB |
| The record's place in the answer's row | Replicas get payloads in different orders, and their rows must be equal |
| An index at the end of each segment | A read by id would try every segment: 800 of them at 14 million long answers |
| **An array by answer number, beside a table of recent ids** | 16 bytes an answer, written in order. An old payload can be found only with its number, so a fetch carries both |

## Why a crash loses nothing

Bindings stay in memory until the next checkpoint. The store syncs them before the checkpoint is written, and forgets a payload's id only after that. So each acknowledged payload is in the index,
or else it is among the records that a start reads, and its entry is applied again.

The order within a sync is segments, summary, index. My first plan had the summary last. But a replica that then crashed, and took a snapshot instead of replaying, would have had slots
that led to a segment which the summary called unused, and would have deleted it.

A start finds the next record after a torn one by searching for a head. A buyer chooses most of a segment's bytes, and could have planted a head with any id. So heads carry the segment's secret salt.

The tests stop a replica at each of over 150 writes, syncs and removals, and again at each of the first 16 of its recovery. Another flips a bit in every byte of a small store.
The first run found a panic: a power cut left an empty segment, which was deleted while it was still listed as unflushed.

## Repeated prefixes

Chunks of 256 tokens are shared within one segment and one buyer, so a segment still depends on no other file. Each active conversation is therefore stored again in each segment, and the segment's size decides the result.

| `cargo bench -p tollgate-segments -- agents 12000 MIB` | 4 | 16 | 64 | **256** |
|---|--:|--:|--:|--:|
| Bytes for each fresh token, of 17 bits | 10.6 | 7.2 | 4.2 | **2.4** |

With no sharing it would be 15. I first meant to name chunks by BLAKE3. A fast hash and a comparison of the bytes is safer: a new payload can then never rest on a chunk that has already rotted.
The price is a read, which waits for the disk if the open segment has left the system's cache.

## Processor time

These are from the same benchmark in the test profile, on a machine with a load average over 200. They include packing, 200 flushes a second and a checkpoint each second.

| Traffic | Packed in one lane | In eight lanes | Share of a core |
|---|--:|--:|--:|
| `short`: 25,000 a second of 128 tokens | 5.9 us | 5.3 us, by the same code | 13% |
| `market`: 2,300 a second of 6,500 | 104 us | 87 us | 20% |
| `agents`: 200 a second of about 70,000 | 832 us | 709 us | 14% |

I had guessed 5%. Flushes are the largest part, at about a fifth. The rest is spread over checksums, cache misses in the table of chunks, and the kernel's copy.

## Refused claims, late answers and full disks

One rule covers the first two. A closed segment is deleted once at most half of it is live, and what is live is copied first. Copies and refills go to a segment of their own, so no receipt's flush waits for them.

Payloads can fill a disk in minutes, and all five fill together. A replica stops when its disk is full, and with three stopped no retention would ever end. So claims are refused as busy while fewer than three replicas have 512 MiB free.
Going by a replica's own disk alone was simpler, but one nearly full leader would then have stopped the market. Only a replica that is short of room asks its peers, so three small disks beside a large leader's can still fill.

## Backups

A backup is the snapshot, and then the payload of each answer that is live in it. Copying can outlast the retention, and the restored judge would then have pending answers that nobody could check.
So the source keeps those payloads under a lease, which ends if the backup stalls for 15 minutes. It names each payload from its answer's row, and the operator's program checks the tokens against that id.
