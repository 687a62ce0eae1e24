# Inputs of 8 bits

**Current.** `NAME+a8` transforms each 256 columns of an input by Hadamard's matrix, and rounds it to bytes with one step for each token. Its weights have the inverse transform, and one scale for each row. The cache keeps 16 bits.

## The problem

A replay of SmolLM2-1.7B ran at 76% of the rate of `vpdpwssd`, which makes 32 products an instruction. `vpdpbusd` makes 64, but needs bytes on both sides. So the format was the limit. [The first trial of 8 bits](number-formats.md) had lost 7.7% of perplexity.
