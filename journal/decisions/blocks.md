# Weights in blocks, experts, and long attention

**Current for `NAME+q8` and `NAME+q4`.** The default now has [inputs of 8 bits](byte-inputs.md). An imported weight is a code of 8 or 4 bits, times an integer multiplier for its block of 32, times its row's scale. The earlier numbers stay as `NAME+rows`.

## The problem

With one scale for each row, SmolLM2-1.7B was up to 5.6 times as far from float32 as llama.cpp's Q8_0, and large biases multiplied the error of the sine table. Mixtures of experts were refused, and so was 70B.

## Where the multiplier goes

| Option | Verdict |
|---|---|
| Scale each block's sum, in 64 bits | Not built. AMX would store its tiles after every block |
| Rotate inputs, and keep row scales | Not built. By estimate it leaves 2.5 times the error of blocks |
| **Multiply each code as it is loaded** | Chosen. Sums still wrap in 32 bits, so every order gives the same bits. The VM and the GPU multiply each block's sum instead, which is the same number |

Such weights have up to 14 bits, so the old bound on an input's sum no longer prevents overflow. Rows and inputs are bounded in Euclidean length instead. AMX needs twice the products for them. A code of 4 bits times its multiplier fits a byte, and needs no more.
ARM multiplies blocks with plain NEON only. A GPU widens 4 bits to 8, and so gains nothing from them.

Sines are corrected along the tangent, which needs no larger table. That change was not measured by itself.

## Distance from float32

KL divergence on 512 tokens each, by `testing/bench/fidelity/trained.py`. No choice was made on these texts. The chat is eight short model-written turns and a page of documentation. Q8_0 and Q4_0 are conda-forge's llama.cpp 6191, with an 8-bit embedding.

| Model | Prose | Code | Chat |
|---|--:|--:|--:|
| SmolLM2-1.7B | 0.00060 | 0.00041 | 0.00054 |
| Q8_0 | 0.00151 | 0.00129 | 0.00388 |
| `+rows` | 0.00551 | 0.00322 | 0.00424 |
| `+q4` | 0.125 | 0.092 | 0.139 |
| Q4_0 | 0.144 | 0.104 | 0.143 |
| With key biases of about 100 | 0.00056 | 0.00050 | 0.00058 |
| Q8_0 | 0.00163 | 0.00142 | 0.00134 |
| Granite 3.1 1B-A400M | 0.00273 | 0.00195 | 0.0256 |
| Q8_0 | 0.00347 | 0.00260 | 0.0258 |

Biases were not planted in Granite, whose family is imported without them.

The import's own check, on 64 tokens, gave 0.0005 to 0.0043 at 8 bits, and 0.16 for SmolLM2-135M at 4. Its limits of 0.1 and 1 catch a ruined model, and not a slightly worse one. The whole import of 1.7B took 198 s of processor time in a development build.

## What it costs

Tokens a second for SmolLM2-1.7B, by the example `speed`, on 4 threads with AMX. It is one run of a development build, on a busy machine.

| | Prefill of 256 | One buyer | Sixteen |
|---|--:|--:|--:|
| `+rows` | 481 | 28.4 | 178 |
| Blocks | 325 | 24.0 | 153 |
| `+q4` | 542 | 40.8 | 246 |

conda-forge's llama.cpp 9222 decoded 8.1 with Q8_0 and 3.1 with Q4_0. Its kernels use only SSE, so that says nothing of a build for this processor.

## Experts

A layer's experts are one tall matrix, so a routine computes an address, and steps and deadlines follow the active weights. Ties go to the lower number. A mixture's layer has four more nodes than a dense one, so the judge's graph is still enough to name them.
All 20 duels on Granite ended rightly, 9 of them in the router, the route, an expert or the mix. So did all 6 on SmolLM2-1.7B.

## Long attention, and the proof's bound

Attention shares 16 bits of weight, so over 131,072 positions an even share rounds to nothing. A model with a context beyond 32,768 dithers its weights by position instead, which keeps their sum and is one line in each backend. Its accuracy was measured only on the short texts above, in Granite.

Block instructions must now keep their sums in scratch, so a step opens at most two deep paths. Addresses spanned only 64 GiB of a segment, so each segment is mapped a second time, further up. Old programs and their roots are unchanged.

## Mistakes

- The activation kept one expert's width in the reference, the routine and the GPU. The tests of agreement found each.
- An unused constant changes the PTX. All that is new is therefore behind `BLOCKS`, in a second module, which has run only emulated.
