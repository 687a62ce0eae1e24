# Number formats

Current for the cache and for `NAME+rows`. Other weights are in [blocks](blocks.md), and the default inputs in [byte-inputs](byte-inputs.md).

The figures here are from before the import [fitted each model](fitting.md) to these formats.

## The problem

A run must give the same bits on every processor, at every batch size and in the VM, for any prompt,
since users choose the prompts. It must also stay within 1% of float32's perplexity on smollm2
(25.22, against 24.973), and be cheap both in SIMD lanes and in RV64IM. The answer is
`crates/model/src/spec/fixed.rs`.

| What | Format | Largest seen in smollm2 | Limit |
|---|---|---|---|
| Weights | `i8`, with an `i32` Q30 scale for each row | | 254 |
| Residual stream, projections, logits | `i32` Q14 | 25,694 (residual) | 131,072 |
| A matrix's input | `i16`, with a power-of-two scale for each token | | |
| Queries, with softmax's constant folded in | `i16` Q10 | 3.7 | 32 |
| Cached keys | `i16` Q8 | 21.4 | 128 |
| Cached values | `i16` Q9 | 17.8 | 64 |

The largest values are measured over the first 512 tokens of the GPL-3. Qn has n fractional bits.

## What each choice costs

Perplexity of smollm2 on eight 512-token windows of the GPL-3, changing one constant at a time. All
are measured, and exactly repeatable.

| Change | Perplexity |
|---|---|
| **None** | **25.110** (1.0055 times float32) |
| Inputs of 12 bits | 25.104 |
| Inputs of 8 bits | 26.908 |
| Activations Q12; Q16 | 25.100; 25.105 |
| Values Q8; Q11 | 25.106; 25.107 |
| Keys Q10 | 25.105 |
| An input's magnitudes sum to 2^20, not 2^23 | 25.107 |
| Attention weights sum to 2^14, not 2^16 | 25.112; on one window of 7,639 tokens 15.742, against 15.720 |

Only the 8-bit inputs matter. The rest is noise of 0.01 around a floor that we put down to the 8-bit
weights, so the fractions were chosen for headroom in other models and not for the best row here. A
second check agrees: against a float64 Llama with random weights, the worst position's logits were
off by 5.3%, and by 0.5% once the weights were made exactly representable. (The first guess had
been that the weights would cost about 1% there.)

**Why not 8-bit inputs.** They would double the multiplier's rate. With one power-of-two scale they
lose 7.7%. An earlier trial got within 0.8% by a Hadamard rotation, but that is nearly the whole
budget on a small model, with nothing known about a large one's outliers, and the rotation would
have to exist in the importer, the kernels and the VM. Decoding is bound by memory anyway. Scales
for blocks of 32, as llama.cpp has, put a multiplication inside every dot product; not tried.

## Sums fit 32 bits by construction

`i8` times `i16` can overflow an `i32` after 512 terms. The plan was exact 64-bit sums, which a
kernel must build by spilling its 32-bit lanes every so often. Instead a token's scale is chosen so
that its largest magnitude fits 15 bits *and the sum of its magnitudes fits 23*. No row of weights
can then overflow. It is free at smollm2's widths (the table shows that even 20 bits would be), and
at 11,008 columns it leaves the average number between 8 and 10 bits.

Attention does the same: a head's weights are scaled to sum to about 2^16. That is also why a
context is at most 32,768: beyond it, even attention would round to nothing.

Three sums can still overflow: the squares of a residual stream whose length passes 262,144, a score
beyond 8,192 in powers of two, and a mean of values that are all close to saturation. They
**wrap**. Saturating would look kinder, but depends on the order of addition, and so on the kernel.
Everything that is not a sum saturates.

## Tables without interpolation

The exponential has 1,024 entries, the sigmoid and the sine 4,096 each: 36 KiB, made by Taylor series
in Q56 and tested to be the nearest integers. A look-up is a few VM steps and one gather.
Interpolation or a polynomial would be about three times that (reasoned, not tried), to remove an
error that the weights drown. RoPE multiplies the position by a 32-bit fraction of a turn, so there
is no table for each position, and any base or Llama-3 factor changes only those fractions.

## Sampling without sorting

Top-p usually sorts, which in a VM needs a long bound for its worst case. Here it is a search for
the highest threshold that keeps enough of the mass: 15 passes, whatever the logits. The one visible
difference is that tokens tied at the threshold are all kept. The draw is SplitMix64 of the seed
and the token's index, so sampling has no state and a replay can sample all positions at once.

## Not known

Value ranges in a real 7B model are unmeasured: `7b-shape` has seeded weights. A model that saturates
a format would answer worse, but just as reproducibly.
