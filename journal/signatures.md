# Signatures in batches, and once

## The problem

At saturation, signatures were 31% of a follower. Each was verified alone, and a follower verified its own parties' batches twice: before it forwarded them, and again in the leader's entry.

## Options

Microseconds of one core for each signature, the best of 300, on an AMD EPYC with AVX-512 IFMA. All keys differ. Alone, `ed25519-dalek` takes 25.2 and `ed25519-zebra` 25.4.

| In a batch of | 1 | 2 | 3 | 4 | 5 | 8 | 16 | 64 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `ed25519-zebra` 5 | 29.7 | 22.3 | 19.5 | 18.4 | 18.0 | 16.9 | 17.8 | 19.7 |
| The same sum on `curve25519-dalek` | 29.8 | 22.1 | 19.2 | 17.9 | 18.1 | 16.0 | 16.7 | 19.5 |
| **That, with keys kept decompressed** | 25.7 | 17.7 | 14.7 | 13.6 | 12.9 | 11.7 | 12.0 | 13.5 |

`ed25519-zebra` takes keys as bytes, and decompresses them inside the one call that makes the sum. So it can keep no key, and the call cannot be cut in two.
The sum is a dozen lines on the library that both use, and `ed25519-zebra` is the tests' oracle. `ed25519-dalek`'s own batch is not cofactored.

A wrong guess: that large batches matter. Nothing is gained past eight. Another: that overflow checks slow the field arithmetic much. Without them it was about a tenth faster, within this machine's noise, so they stay.

## The size of a batch

No check may run a million instructions. By Callgrind, on AVX2, to decompress a point takes 50,000, and a sum takes 283,000 and 104,000 more for each signature.
So a batch is six signatures in two checks: the decoding, and the sum, which runs 901,000 and is metered at 0.70 ms. With both in one check it would be three.

## One verdict everywhere

Without the cofactor, a signature whose points have a part of small order passes some sums and fails others. Replicas cut their batches differently, so one could store an entry that another refuses.
Every check is now cofactored: alone, in a batch, and at a mirror. Keys and `R` of small order are still refused, as is an `s` that is not reduced. What the strict check accepted, this one does.
The tests build each kind of case in "Taming the many EdDSAs" and ZIP 215's 196, and put each in every place of a batch.

The weights of a sum are a hash of the whole batch, so nothing is random and the simulator needs no seed for them.

If a sum fails, its signatures are checked singly. A neighbour of a bad one then costs about 33 us, where every signature cost 25. Halving would not beat that in a batch of six.

## Once

A replica remembers the hashes of its last 16,384 valid signatures, each over the signature, the key and the message. The leader's signature threads take waiting batches until they have six signatures,
since a real market's batch has two. A batch with a deadline ends the group, so a move waits for no later claim. Two tests of the clock showed that this was needed.
