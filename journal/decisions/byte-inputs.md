# Inputs of 8 bits

**Current.** `NAME+a8` transforms each 256 columns of an input by Hadamard's matrix, and rounds it to bytes with one step for each token. Its weights have the inverse transform, and one scale for each row. The cache keeps 16 bits.

## The problem

A replay of SmolLM2-1.7B ran at 76% of the rate of `vpdpwssd`, which makes 32 products an instruction. `vpdpbusd` makes 64, but needs bytes on both sides. So the format was the limit. [The first trial of 8 bits](number-formats.md) had lost 7.7% of perplexity.

## The roofline

One core of this EPYC (Zen 4) makes about 205 G products a second by `vpdpbusd`, in a loop that touches no memory. A replay of 1,020 + 129 tokens on SmolLM2-1.7B has 1,790 G products with weights, so 8.7 s of a core. Attention has 65 G at half that rate, so 0.6 s. On four cores the limit is **2.3 s**, where that of 16-bit inputs is 4.5.

## Accuracy

KL divergence from float32 in thousandths of a nat, on 512 tokens each of prose, code and chat, by `testing/bench/fidelity/eight_bits.py`. The last two rows are the engine. The others are imitated in float32, with no [fitting](fitting.md), and each changes one thing from the row in bold. FP8 leaves the output matrix and the routers exact, as its sellers do.

| Format | SmolLM2-135M | SmolLM2-1.7B | Granite 3.1 1B-A400M |
|---|---|---|---|
| FP8, a scale for each row and token | 26, 27, 28 | 21, 18, 20 | 28, 17, 129 |
| FP8, in blocks of 128 | 22, 22, 22 | 23, 15, 27 | 19, 17, 128 |
| Bytes, with no transform | 49, 48, 47 | 442, 450, 643 | 32, 26, 183 |
| That, with a step for each 32 inputs | 7.9, 7.7, 9.6 | 11, 7.6, 16 | 8.1, 8.9, 55 |
| Spans of 32 | 6.6, 6.4, 8.0 | 23, 16, 26 | 7.6, 5.0, 46 |
| Spans of 64 | | 19, 15, 24 | 6.3, 4.6, 28 |
| **Spans of up to 256** | 4.7, 5.0, 5.4 | 13, 7.7, 17 | 5.9, 4.1, 31 |
| Spans of up to 1,024 | 5.1, 5.0, 5.1 | 11, 6.4, 6.0 | 5.2, 4.0, 23 |
| A step for each 128 inputs | 3.4, 3.5, 3.5 | 4.1, 3.4, 8.2 | 5.0, 3.5, 21 |
| Steps that are powers of two | 7.5, 7.2, 7.1 | 13, 9.8, 19 | 7.5, 5.5, 32 |
| An exact output matrix | 3.5, 4.0, 4.3 | 12, 6.7, 16 | 5.5, 3.6, 31 |
| A cache of 8 bits | 5.1, 5.3, 5.5 | 11, 7.1, 14 | 6.8, 5.2, 52 |
| The engine, `+a8` | 3.0, 3.1, 3.0 | 2.8, 1.5, 1.7 | 5.4, 3.7, 26 |
| The engine, `+q8` | 1.2, 1.1, 1.1 | 0.6, 0.4, 0.5 | [2.7, 2.0, 26](blocks.md) |

SmolLM2-360M has 2.4, 2.1 and 2.6, against FP8's 19, 18 and 18. The hub refused Gemma 3. On the tests' 4-bit copy of its 270M model, the import's own check of 64 tokens gave 2.4, against 0.7 for `+q8`.

So `+a8` is 4.6 to 12 times nearer to float32 than FP8 with a scale for each row, and 1 to 5 times further than `+q8`. It became the default.

- **The fitting matters more than the span.** It takes 1.7B from 13 to 2.8. Its rule for a column's size is also the best one after a transform, so it needed no change. Spans of 1,024 were not tried with it.
- **A step for each block** was not built. It puts a multiplication inside the product, which is what binds the GPU's kernel for blocks.
- **The cache of 8 bits** costs little on the dense models, and up to two thirds more on Granite. It is no quicker for prompts on a processor ([cache-width](cache-width.md)), so it waits for a GPU to time it on.
- Nothing above 1.7B was measured. Larger models are known for larger outliers, so the import's check of each model matters.

## One product, and no new node

The input holds each code times a multiplier from 1 to 16, as an `i16`, with the usual shift. So a step has four bits of its own, and the reference's product, the VM's `mac8` and the GPU's projection are unchanged. Only the making of an input is new. A kernel may multiply by the codes, and then each sum by the multiplier, since sums wrap. A cheater's scratch need not be of that form, so a single node always takes the 16-bit product.

Weights lie as those of `+rows` do. Two shuffles regroup them for every 24 products, on pipes that the products do not use. An embedding that is tied to the output is stored twice, since only the output is transformed. That is 6% more for 1.7B.

A name keeps its meaning in a market that has registered it. The manifest does not state a precision, but the steps of the node `output-norm` show it.

## Speed

A replay of 1,020 + 129 tokens on SmolLM2-1.7B, with its root, in seconds on one thread. The command is the example `replay MODEL 1 1020 129 1` of `model-import`. The two ran by turns, from one development build, on a busy machine. Processor time was within 7% of wall time.

| Precision | Three turns | Median | The roofline's share of it |
|---|---|--:|--:|
| `+q8`, the earlier default | 20.3, 19.7, 21.5 | 20.3 | |
| `+a8` | 11.1, 11.4, 12.5 | 11.4 | 81% |

That is **1.78 times as fast**, and 1.72 to 1.83 turn by turn. The goal was 1.8. Both sides have this section's last two changes, whose gain was not timed. That machine has AVX-512. Several threads and a quiet machine have figures only [without it](#without-avx-512).

The product alone, in G products a second on one core of a busy machine. Each is the median of about 200 calls, with weights from memory.

| Kernel | 2,048 columns, 96 vectors | 16 vectors |
|---|--:|--:|
| 16-bit inputs, `+rows` | 93 | 77 |
| Bytes, by intrinsics | About 41, in a profile of the engine | |
| Each vector's load and products as assembly, in a loop | 47 | 39 |
| That, unrolled by a macro | 179 to 192 | 105 to 127 |
| With two lines of the next panel fetched in each step | 166 to 179 | 120 to 151 |
| With the next vectors fetched too (dropped) | 166 to 187 | 102 to 153 |
| The instruction's limit, in the same minutes | 187 to 210 | |

**Wrong guesses.** I expected the first kernel to be near the limit. LLVM loaded all 24 vectors' codes first and kept the sums in memory, so it was slower than the kernel that it replaced. It then would not unroll a loop of assembly. The transform's stages within a register were compiled to extracts and inserts, and are now intrinsics too.

Two more changes keep every precision's bits. Gathers were 60% of softmax's time, so its table is now the product of two that fit registers, with a bit for each entry that makes it exact. And gates and their operands are multiplied together, so only their activations leave the cache.

## Without AVX-512

The quiet machine turned out to be an EPYC of Zen 3, with only AVX2. There `+a8` took the 16-bit product, and a replay was only 1.2 to 1.3 times as fast as the release's.

This entry used to say that AVX2 has no exact product of bytes that is quicker. **That was wrong.** `vpmaddubsw` saturates only if two neighbouring codes add up to more than 128 in magnitude. After the transform codes are near to normal, so about one pair in a hundred does. Those pairs are left out, and multiplied afterwards as 16-bit numbers. If over a tenth are large, the whole product takes the old path.

| Inner loop, in C, on one core of a busy Zen 4 | Instructions for 32 products | G products a second |
|---|--:|--:|
| `vpmaddwd`, on 16-bit inputs | 4.3 | 65 |
| Winograd's inner product, which halves the multiplications | 4.5 | 60 |
| **`vpmaddubsw`, with large pairs apart** | 3 | 91 |
| Two of those added in 16 bits, with an offset for each group | 3, and more loads | 74 to 79 |
| Four of them | 2.5, and more loads | 83 |

The last two would also have more groups to set apart. In the engine, the products of a prompt of 192 tokens on 1.7B went from 5.6 s of a core to 4.5, one run each. Setting the pairs apart was a twelfth of that, so a block now has 16 panels and not 8. The first version, by intrinsics and small pieces of assembly, gained nothing: LLVM kept two of the sums in memory. The loop is now one piece of assembly.

Both benchmarks ran on a quiet 32-core machine, by turns, with no link-time optimisation. The second was on Zen 3. The first did not record its processor, but the release's times agree. llama.cpp is that of `llama-cpp-python` 0.3.38, built natively by conda-forge's gcc, with bound threads. The commands are the example `replay` and `testing/bench/llama_server.py`.

| A replay of 1,020 + 129 on 1.7B, four threads, s | `89623a48` | `+a8` | Ratio of medians |
|---|---|---|--:|
| `0efbbdc5`, the second replay of each turn | 9.17, 8.96, 8.81 | 7.96, 7.32, 7.50 | 1.19 |
| `0efbbdc5`, the first | 9.30, 9.22, 9.29 | 8.13, 7.25, 7.29 | 1.27 |
| `89821a95`, with the bytes on AVX2 | 9.57, 9.11, 8.85 | 6.73, 6.51, 6.55 | **1.39** |

| Answers of 256 + 64 a second, 16 buyers | A whole market | Q8_0 | Q4_0 | Ratios of medians |
|---|---|---|---|---|
| `0efbbdc5`, 135M, 4 cores | 2.64, 3.48, 3.06 | 1.86, 2.26, 2.13 | 2.30, 2.45, 2.10 | 1.44, 1.33 |
| `89821a95`, 135M, 4 cores | 3.10, 2.80, 2.97 | 1.89, 1.85, 1.96 | 2.02, 2.16, 2.02 | **1.57, 1.47** |
| `0efbbdc5`, 1.7B, 8 cores | 0.78, 0.77, 0.70 | 0.42, 0.41, 0.36 | 0.45, 0.47, 0.43 | 1.87, 1.69 |
| `89821a95`, 1.7B, 16 cores | 0.90, 0.86 | 0.57, 0.63 | 0.74, 0.79 | **1.47, 1.15** |

The goals were 1.8 for the replay, and 3 and 2 for the market. All are missed on this processor. In the second benchmark the two models ran at the same time on cores of their own, and 1.7B's third turn passed its limit of 105 s, for a reason that was not traced. The market of 135M shows no gain of its own from the new kernel.

## What stands in the way

- **Three instructions for 32 products** bound AVX2 at about 90 G a second on a core. The replay above makes 68 on each of four. The goal of 1.8 would need 88.
- **The market does not scale with its cores.** Twice the cores sold 15% more answers of 1.7B, with a quicker kernel. One lane's threads meet after every node, and a batch has at most 384 positions however many they are. Which of those binds was not measured. Try several lanes, or a larger batch, on a quiet machine.
- **On 135M the market sells about two thirds of what its engine could.** One thread makes an answer in 0.9 s with the earlier AVX2 kernel, which would be 4.4 a second on four. That was on the other machine, so the share is rough. On a busy machine the five replicas took about 0.35 of a core whether or not anything was sold, and each of their wake-ups holds up the whole lane.
- **The rest of 135M is spread thin.** With AVX-512 an answer takes 0.43 s of a core: 46% in the weights' products, 15% in attention's, and 5% or less in each of scaling, activation, the transform, norms and sampling. The example `crowd` makes that load.
- **Softmax is not fused with attention's products.** A weight's rounding depends on the sum of all weights, and each of those on the best score, so the same bits take three passes. One pass needs another format of attention.
- **ARM's kernels for codes have run only under QEMU,** so they have no figure. They put two vectors' codes where one vector's two planes were, which halves the instructions.
- **AMX takes `+a8` as 16-bit inputs.** [A patch](amx-codes.patch) does the same there. It compiles, and has never run, since no machine with AMX was had.
- **So does a GPU.** See [gpu-codes](gpu-codes.md).
