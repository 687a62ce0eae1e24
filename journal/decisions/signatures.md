# Signatures in batches, and once

Current for checking each signature once. Its batches are replaced by [signatures-in-lanes](signatures-in-lanes.md).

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

## What binds the judge now

The goal is 25,000 short claims a second and 15,000 of 1,020 + 129 tokens, which leaves a replica 80 and 133 us of processor time for each. **It has not been measured on quiet cores.**

    cargo bench -p tollgate-judge --bench capacity -- claims-and-etcd

That benchmark is now harder than the one that gave 10,200. Each claim has its own salt and random tokens, and one of 30,000 buyers. With its old single buyer, every key would be remembered.

These are from the test profile, on a machine with several times more threads than cores, and with the control loop on. Only shares and ratios mean anything, and each is one run.

| The leader's time, at short claims | Share |
|---|--:|
| Raft and the calls between replicas | 30% |
| The control loop, which is now off as shipped | 19% |
| The signature threads. The curve's arithmetic is half of that | 17% |
| The rules | 8% |
| Checking payloads | 7% |
| Parties' runtime | 7% |
| Flushing payloads | 6% |

So signatures no longer bind. An entry held only about 20 claims, since the pipeline's room follows the rules' speed by the wall clock, and a busy replica's rules look slow.

| For 15,000 claims | The leader's processor seconds: short; long |
|---|---|
| As it is | 4.60; 4.46 |
| Room for at least four full entries | 3.64; 4.15 |
| Three times that, entries three times as large, and twice the spacing | 3.21; 3.70 |
| That, and 1 ms before each flush of payloads | 3.35; 3.94 |

None of those is on. A wider pipeline delays ticks and moves on a slow machine, and a crowded one overstates the gain. The commit "Trial: switches for the judge's capacity" has a switch for each,
and for each change above. The leader also checks a forwarded batch's short payloads on the thread that verified it, which saves a hop for each batch. What that gains by itself is not measured.
