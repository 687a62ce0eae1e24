# What a payload costs from the wire to the disk

Current. **A mean payload costs a replica about 22 µs to unpack and check, of which 13 are in BLAKE3's own routines.** [A patch](payload-check.patch) takes off 3 more. Only its unpacking is applied. The rest has been timed and not tested.

## The figures

Microseconds, from `cargo bench -p tollgate-judge-state +` built as shipped. They are the tenth percentile on a Zen 4 that was busy with other work, in two runs by turns.

| Tokens of prompt and output | 100 + 24 | 2,800 + 250 | 6,300 + 360 | 68,000 + 400 |
|---|--:|--:|--:|--:|
| Decoding a party's bytes, at one replica | 0.3 | 2.5, 2.1 | 4.4, 5.1 | 46, 53 |
| Packing them, at the same one | 0.3 | 1.1, 1.1 | 1.9, 2.2 | 17, 20 |
| Unpacking, at the other four | 0.7, 0.6 | 1.7, 1.8 | 2.7, 2.9 | 26, 24 |
| That, with the patch | 0.6 | 1.2, 1.2 | 1.9, 1.8 | 15, 14 |
| The check, at all five | 6.1, 6.1 | 11.8, 12.0 | 19.5, 19.5 | 128, 124 |
| That, with the patch | 6.6, 6.4 | 11.4, 10.9 | 17.2, 17.1 | 112, 105 |
| Packing a transcript for a watcher | 0.1 | 1.4, 1.6 | 3.2, 3.8 | 40, 41 |

The patch unpacks straight into the result, hashes each level of a tree in place, and compares tokens with the vocabulary without taking their maximum.

## What stands in the way

- **The tree.** A token takes four bytes in a leaf of 128, so 32 tokens need three compressions. With the patch, BLAKE3's routines are three quarters of the check. Fewer compressions would change every root.
- **A fixed 6 µs.** About 55 compressions follow one another: the tops of three trees, the two states' roots and the ids. Several payloads' could share the lanes, which might save 3 µs. A check would then no longer be one payload's.

## Decided against

| Idea | Why not |
|---|---|
| Parties send the stored form | One replica in four would save 4 µs, so a claim about 1. Parties of users' own would still send today's form |
| Watchers get the stored bytes, without unpacking | It saves 6 µs a read, and a replica serves half a read for each claim. Every reply would need a second form from the rules to the port. They get the party's form, in place of varints. That change's own gain was not measured |
| Decoding all four bytes of a token in one pass | 3.9 and 3.8 µs against 4.4 and 5.1, and nothing at 68,000 tokens |
| Prewritten files for the log | Its flush is a call of `raft-log`. By [the same loop](direct-writes.md#what-a-flush-costs) it would save about 50 µs an entry. Not built |
