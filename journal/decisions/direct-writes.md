# Writing payloads past the system's cache

Current. **Fresh payloads are appended with `O_DIRECT` from a ring of 32 MiB, and files are neither prewritten nor reused.** Only payloads of 32 KiB and more are searched for repeated chunks. The files' format has not changed.

## The problem

At 2,300 claims a second, the threads that write payloads took 100 of a replica's 620 µs a claim. A prototype that wrote one prewritten ring of a file directly took 19.

## What a flush costs

A loop of `pwrite` and `fdatasync` in C, on a quiet virtual EPYC with ext4 and no file-system journal. Each figure is the thread's processor time in µs for one flush, as the median of six runs, with their range for the middle size. That size is a beat's payloads at the target's rate, and the last is a beat's at saturation.

| Way | 5 KB | 130 KB | 700 KB | Preparing and deleting 130 KB | 700 KB |
|---|--:|--:|--:|--:|--:|
| Append, as before | 150 | 218 (176 to 490) | 381 | 10 | 35 |
| Into `fallocate`d room | 136 | 189 (163 to 217) | 328 | 8 | 33 |
| Into a prewritten file | 111 | 122 (115 to 149) | 203 | 44 | 230 |
| **Direct append** | 144 | 142 (122 to 164) | 151 | 0 | 2 |
| Direct, into `fallocate`d room | 125 | 139 (120 to 148) | 152 | 0 | 2 |
| Direct, into a prewritten file | 96 | 95 (92 to 130) | 127 | 8 | 34 |
| That, with `O_DSYNC` in place of the sync | 99 | 107 (88 to 125) | 115 | 9 | 41 |

The roofline is two round trips to the device, at about 45 µs of processor each on this virtual machine. A growing file needs a third, for its length. The worst append was the first run's, on memory that the machine had never touched.

## Why no file is reused

The plan was to reuse prewritten files. Over a direct append that saves 40 µs a flush at the target's rate, or 4 µs a claim, and nothing at saturation. But a pruned prompt must not stay in a file that waits for reuse, so every byte would be written twice: 66 MB a second at the target's rate, and 300 at saturation. A judge whose window is days long also has nothing to reuse in its first days. With new files there are no stale records to tell from live ones.

A file system with a journal pays more for a file's length. That was not measured.

## In the judge

Five replicas on two cores each, at 2,300 claims a second from 200 connections, with 200 watchers. One binary had switches, and the variants ran by turns on a quiet machine with AVX2 only. It was built with `lto = "off"`, which [slows some code](signatures-in-lanes.md#wrong-guesses). The figures are a replica's mean, in hundredths of a core. Each flush held about four claims.

| | Writing | Reading and upkeep | Receipt p50, ms | p99, ms | Peak MiB |
|---|--:|--:|--:|--:|--:|
| Cached, every payload searched | 19.6, 20.0, 17.3 | 6.5, 6.4, 6.3 | 37, 35, 28 | 188, 302, 122 | 321 |
| Cached, searched from 32 KiB | 19.8, 16.3, 15.5 | 6.3, 6.0, 5.8 | 40, 31, 27 | 226, 167, 153 | 317 |
| **Direct, searched from 32 KiB** | 14.2, 14.3, 14.2 | 6.6, 6.7, 6.7 | 31, 30, 27 | 174, 131, 95 | 350 |

So the threshold gains about 8 µs a claim, and direct writes 3 to 23 more. All three rows have a cheaper table than before: one salted hash of the owner and the chunk, in place of two maps with SipHash. Its own gain was not measured.

## Costs

- A read of a payload that has left the ring goes to the disk. The ring holds about a second at the target's rate. The replicas read 13 MB a second each in those runs, where they had read nothing: the scrub, the bases of repeated prefixes, and the system's read-ahead.
- A repeated prefix of under 32 KiB, or about 15,000 tokens, is stored again. 64 KiB would have left out an agent's first turns.
- A segment ends in up to 4 KiB of zeros. Each write begins by writing the last block again, as the system's cache does, so a torn write changes no byte that was flushed. `a_power_cut_while_the_last_block_is_written_again_loses_no_flushed_payload` tears the real files' bytes between two appends. Like the log, that supposes that a sector is left either old or new.
