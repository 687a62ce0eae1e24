# Sums of signatures in lanes

Current. **Each lane adds up the equations of up to six signatures, in eight lanes of AVX-512 IFMA or four of AVX2.** A signature is refused only once the library has refused it alone.

## The problem

Every replica checks two signatures for each claim. [Eight lanes](cost-of-a-claim.md#eight-signatures-side-by-side) gave each signature its own 256 doublings, which were half of its cost. And one of the two kinds of machine that we measure on has no AVX-512. There the library's sums took about 30 µs a signature, more than any other part of a claim.

## The design

A group of up to 24 signatures is laid out in rows. The rows share their doublings, and all but the first are weighted by 128 bits of a hash of the group. So a single row is checked exactly, and no weight is wasted on it.

- **Tables are stored by lane, and transposed as they are read.** To choose among nine entries by blending reads all 11 KB of a table, and a group's tables do not fit the first cache. A transposed lookup reads an eighth of that, at any size of table. So the base point has 129 entries, and needs 32 additions in place of 64.
- **The points and the sums are written once, in two macros.** A function's instruction set cannot be a generic parameter. A trait would have needed `unsafe` around each of its methods.
- **AVX2 has ten limbs of 25.5 bits.** It also takes its square roots four at a time, which the library does singly.

## Why every replica accepts the same signatures

The equation is cofactored, so a sum of valid equations is always zero. A sum with an invalid one is zero with a chance of 2^-128, as the library's sums already were. A lane that fails, or that has a malformed point, only makes its signatures *suspects*, and each of those is then checked alone by the library.

The unit tests and the fuzz target `signatures` run every arithmetic that the processor has, and the target compares each with `ed25519-zebra`. A sum that fails for nothing would change no verdict, so a test also counts the steps of valid groups.

## The work meter

The simulator turns charges into time, so steps and charges must be the same on every processor. A group pays for the library's steps, two for each six signatures, and lanes spread their work over those. No lane has over six signatures, so each bad one pays for six lone checks, however many were needed. Callgrind runs the AVX2 lanes, and the rules' test of instructions has groups of twelve sizes. The first way of spreading ran up to 1,183,000 instructions in a step, where a million are allowed: it left out the hashing, and moved a whole row at a time. The most is now 895,000.

## Figures

Microseconds a signature, with no key remembered. They are the best of 300 on a Zen 4 that was busy with other work, in one run each. The library's AVX2 row is from a build without its AVX-512 backend. `cargo bench -p tollgate-judge-state signature` gives the medians.

| In a group of | 1 | 3 | 4 | 8 | 12 | 24 |
|---|--:|--:|--:|--:|--:|--:|
| IFMA, a row at a time, as before (the median, on a quiet one) | 24 | | 23 | 13.6 | | 13.4 |
| **IFMA, sums** | 24 | 25 | 19 | 10.0 | 10.3 | 7.3 |
| The library on AVX2, as before | 54 | 34 | 31 | 32 | 29 | 30 |
| **AVX2 lanes,** in the same run | 53 | 38 | 30 | 24 | 22 | 20 |
| AVX2 lanes, at a quieter moment | | 31 | 24 | 19 | 17 | 15 |

So a claim saves about 12 µs with IFMA and 20 with AVX2, if its signatures come in full groups. Groups of three or four gain nothing, so on AVX2 the library takes those of up to six.

**The cost.** A forged signature now makes up to five neighbours suspects, and the library takes 25 to 50 µs for each. With IFMA, a flood of forgeries costs about three times what it did. Its senders are charged for that time.

**The roofline.** A signature in a full group takes about 1,100 multiplications and 700 squarings of field elements. On AVX2 a multiplication is 100 products and 140 other instructions for four lanes, or about 60 cycles, which would be 8 µs a signature. It takes 86 cycles, since sixteen registers cannot hold its operands.

## What failed, or was not built

| Idea | Result |
|---|---|
| Adding up an AVX2 product by columns, to spill less | The compiler spilled more. 21 to 23 µs against 20 to 24: no gain |
| Multiplying by 19 with AVX-512 DQ | Kept. The compiler had turned three shifts and adds into five instructions. The gain was within the noise |
| Groups of 32 and 64 | About 6 and 17% less (*calculated*), but a bad signature would have more neighbours than the meter charges for |
| Scalars of half the length, by Pornin's lattice reduction | It helps single rows too, by about 30% of the arithmetic (*calculated*). The reduction itself would take most of that |

## Wrong guesses

- **That the two machines were alike.** The first sums showed no gain at all, since that day's quiet machine had no AVX-512.
- **That `lto = "off"` only saves time in a build.** It also stops inlining between the units of one crate. The lanes then take 35 µs a signature in place of 7, since each `zip` becomes a call. `lto = false` keeps that inlining.
