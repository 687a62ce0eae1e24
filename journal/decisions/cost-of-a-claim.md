# What a claim costs a replica

Replaced by [signatures-in-lanes](signatures-in-lanes.md) for signatures, and by [bundles](bundles.md) and [beat](beat.md) for a claim's path.

**Signatures were the largest cost after all, and are now checked eight at a time.** That takes 8 to 15% off a follower's time for a short claim. The goal of 80 µs is still missed.

All figures are from a Xeon virtual machine with AVX-512 IFMA that was also compiling, with a load average of 40 to 100 on 32 cores. Processor times there are high, and rates mean little.

## The profile

A claim cost a follower about 200 µs, and its parts summed to 60 when each was measured alone. These are shares of `perf`'s samples of all five replicas at `832ed8cf`, one run each.

| Threads | `capacity -- claims 40000`, both lengths | 12 s of `real-burst`'s traffic, with a mirror and with every answer read back |
|---|--:|--:|
| Signatures: of batches, with their payloads; of entries | 20%; 20% | 11%; 7% |
| Raft and the calls between replicas | 19% | 29% |
| Parties' connections, and gathering receipts | 14% | 19% |
| The rules | 10% | 7% |
| Checking peers' payloads | 5% | 6% |
| Writing payloads | 5% | 9% |
| The store and the log | 6% | 3% |

The curve's arithmetic was about three tenths of the first run. A batched signature took 29 µs there, and not the 12 that was measured alone on a quiet EPYC with its key remembered.
With 30,000 buyers most keys are not remembered. A claim also pays for a share of its batch's signature, and of the one signing and two checks that each entry's receipts take.

The calls have no hot spot. The kernel is a fifth of their time, and no library is over a tenth. They cost by the message, and a saturated judge's entries held only about 20 claims.
Its replicas used under half of their two cores meanwhile, so the pipeline's room bound the rate before the processors did.

## Eight signatures side by side

The library spreads one point's four coordinates over four lanes. `protocol/src/verifier/lanes` puts a whole signature in each of eight, so nothing is shuffled, and the square roots are vectorized too.
Microseconds for each signature, the median of 300, with no key remembered:

| In a group of | 1 | 2 | 3 | 6 | 8 | 24 |
|---|--:|--:|--:|--:|--:|--:|
| Sums of six | 51 | 43 | 37 | 29 | 32 | 30 |
| **Lanes, from three up** | 51 | 43 | 30 | 16 | 12 | 13 |

Each lane checks its own cofactored equation, so a bad signature costs its neighbours nothing. A random sum within each lane would share the doublings, and save about two fifths more in groups of 32 (*calculated*). It was [built later](signatures-in-lanes.md).

The work meter charges what the sums would have cost, in the same steps. The simulator turns those charges into time, so otherwise a seed would run differently on another processor.

| `capacity -- claims 30000`, two pairs, the first under `perf` | Follower, µs a claim | Leader | Claims a second |
|---|--:|--:|--:|
| 100 + 24 tokens, before | 158, 148 | 177, 170 | 5,075, 4,071 |
| After | 134, 136 | 159, 159 | 5,857, 4,205 |
| 1,020 + 129 tokens, before | 166, 169 | 195, 199 | 4,685, 3,631 |
| After | 152, 159 | 173, 187 | 5,268, 3,850 |

"After" has three smaller changes too, which were not measured apart. A thread gathers up to 24 signatures and not 6. The remembered signatures are in many small trees and not one, whose lookups were about 2% of the profile.
And a payload is hashed in steps of 4 KiB, as the manual promises, where a step took 8. So that the hash's lanes stay full, the upper levels of the tree are now hashed a level at a time.

## Wrong guesses

- **That flushes make a receipt slow.** An append with its flush took 0.17 ms at the median, and 0.06 into a file that was already written. Three in a row do not explain 15 ms.
- **That watchers' lone fetches slow `surge`.** The profile behind that guess had no signature in it, so it was probably of the reading back. While claims arrive, the threads that read segments are 1 or 2%, and the calls, signatures and rules share the rest as above.

## Seen, and not done

- Encoding transcripts as varints is about 3.5% at real lengths, for one read of each answer.
- The table of a segment's chunks, with its hashes, is about 3%.
- A follower may hear of a commit up to 2 ms late, since that news waits for the next entry (`raft/piggyback.rs`). Receipts now wait for followers' signatures, so this is on their path. [A trace](beat.md) showed a millisecond, and the wait is gone.
