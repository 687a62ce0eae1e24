# AMX and NEON on the same panels

Current for inputs of 16 bits. The default now has [byte-inputs](byte-inputs.md).

The weights keep their layout, and inputs their 16 bits. The kernels for AMX, and for ARM's `sdot` and `smmla`, split each input into two planes of bytes, and
regroup the weights as they read them. No root changed. With AMX a prompt is read about two and a half times as fast as with AVX-512.
**The NEON kernels have run only under QEMU, so their speed is unknown.**

All figures are from a virtual Xeon with 32 cores and AMX, which others kept busy: its load average was 20 to 200. A core's speed there changes by half from one minute to the next.
So variants took turns, and only ratios mean much.

## The problem

Against llama.cpp built with AMX, our prefill was only 1.0 to 1.2 times as fast. And at 7B a verdict waits for replays, which are all prefill.

## Why the bits are the same

These instructions multiply bytes. A 16-bit number is `low + 256 * high`, their sums wrap at 32 bits as ours do, and so the identity holds for every input.

ARM's `sdot` wants both sides signed, and the low byte is not. Taking 128 from it changes every vector's sum with a row by the same amount. So one vector of
zeros goes through with the others, and its sums are subtracted. That needs no table of the rows' sums, and serves `smmla` too.

| Other ways (reasoned) | Why not |
|---|---|
| A layout under the root that has four columns together | It changes the VM's instruction, every root and the other kernels, to save the regrouping: 8% of a 7B product |
| A second copy of the weights in that layout | 7 GB at 7B |
| No regrouping, with zeros woven into the inputs | Half of the multiplications would be by zero |
| 8-bit inputs | Twice the rate, for [7.7% of perplexity](number-formats.md) or a rotation in the importer and the VM |

## The shape of the product

Billions of products a second, counting a 16-bit input once: medians of 21 turns of a trial loop, with weights from memory. The tiles alone can do 1,300. Unless a row says
otherwise, it is 512 rows of 4,096 columns times 256 vectors.

| Variant | Rate |
|---|--:|
| Slabs of 512 columns; sums joined as soon as they are stored | 636 |
| **The same, with sums joined during the next multiplications** | 682 |
| Slabs of 1,024; of 2,048 | 675; 470 |
| Planes loaded without the hint that they are used once | 666 |
| 256 rows; 1,024 rows | 592; 708 |
| 16 vectors; 128; 512 | 165; 615; 620 |

Sixteen vectors are bound by memory. In the engine, tiles were 10% slower than AVX-512 for 8 decoding runs, 8% faster for 12, and 15% faster for 16. So they start at 12.

**A thread keeps its own positions** if there are 48 for each. Their vectors then stay in its cache from node to node. On eight threads smollm2 read 7,100 to 8,800 tokens a second that way, and
4,800 to 6,000 when the threads divided the rows of each matrix. At 7B we had expected dividing the rows to win, since it reads the weights less often. It made 344 and 382, against 374 and 402.

## Attention

Keys and values have 16 bits too, so it takes four products of bytes. We guessed that tiles would still double its speed. But a head of 64 is a single step, after which four tiles must be stored and joined.
The whole prefill, in times its speed with attention on AVX-512, as the median of turns within one process:

| Queries together | `tiny`, 1,000 tokens | smollm2, 512 | smollm2, 2,304 |
|---|--:|--:|--:|
| **48** | 0.89 | 1.01 | 1.18 |
| 48, with tiles only for products of 128 columns or more | 0.97 | 0.99 | 1.10 |
| 96, likewise | 0.95 | 0.93 | 0.98 |

So it pays on long prompts, and heads shorter than 64 go without. At 7B and 1,020 tokens the profile showed a gain of 1 to 3%, which clocks could not confirm.

## The rest of the profile

- Softmax gathered its table eight lanes at a time, because a 64-bit sum shared the loop. That sum is now two of 32 bits. Not timed alone.
- One thread wrote every position's keys and values to the cache. That is 1% of the work, and so 8% of the time on eight threads (reasoned). Each head is now a piece.
- A lone vector now also prefetches 4 KiB ahead into the second-level cache, on AVX-512. smollm2 decoded 6 to 9% faster, and `tiny` 2% slower. At 7B it could not be told from noise.
  Prefetching into that cache alone gained 4%. Four or eight streams, and huge pages, gained nothing sure in a bare loop.

In a 7B prefill on one thread, the product is now two thirds of the time, and its tile instructions 60% of that. First touches of the cache's pages were 9%, and the commitment is 3%.

## Threads, signals and permission

Linux gives tiles only to a process that asks, and refuses if any thread's signal stack is too small for them. The kernels ask once, and take a refusal as a processor without AMX.
Each product configures the tiles and releases them. So no thread keeps any state, whichever pool it belongs to. Tests rain signals on four threads in mid-product, and make Linux refuse.

## NEON

The innermost loops keep all their sums in registers. From the disassembly, for six vectors:

| Kernels | Products in a turn of the loop | Instructions |
|---|--:|--:|
| Plain | 96 | 41 |
| `sdot` | 384 | 63 |
| `smmla` | 384 | 43 |

Attention, and products with one or two vectors, use the plain kernel. That threshold is reasoned from such counts.

`.ci/arm` holds each kernel to the exact product on hostile numbers, and checks that older processors are given the right one. Building the whole engine for ARM took four minutes on two cores,
so the kernels became a crate of their own, which takes 46 s. `.ci/arm --roots` still does the rest: every node against the reference on hostile models, and `tiny`'s golden roots. It passed.

## Against llama.cpp

`bench/run.py llama-1 llama-8 llama-7b-1 llama-7b-8`. llama.cpp is the one in `llama-cpp-python` 0.3.38, built by clang-19 with AMX. Tokens a second for a prompt of 512, and for decoding after it.
Our prefill includes the commitment. The two took turns, at a load average of 45 to 170.

| Model, threads | Phase | Tollgate | Q8_0 | Q4_0 | Times the faster | Goal |
|---|---|---|---|---|---|---|
| smollm2, 1 | Prefill | 951, 899, 1,594 | 396, 400, 578 | 528, 348, 444 | 1.80, 2.25, 2.76 | 1.5 |
| | Decode | 51, 38, 45 | 29, 26, 34 | 39, 36, 46 | 1.29, 1.06, **0.98** | 1 |
| smollm2, 8 | Prefill | 8,494, 7,620, 6,189 | 2,990, 3,256, 2,392 | 3,517, 2,445, 3,314 | 2.42, 2.34, 1.87 | 1.5 |
| | Decode | 471, 431, 329 | 146, 143, 88 | 172, 166, 143 | 2.74, 2.60, 2.30 | 1 |
| 7B, 1 | Prefill | 43, 35, 26 | 7.5, 6.7, 5.6 | 16.6, 15.9, 15.0 | 2.62, 2.18, 1.76 | 1.5 |
| | Decode | 0.88, 0.79, 0.87 | 0.49, 0.61, 0.66 | 1.29, 1.35, 1.52 | Q8_0's: 1.78, 1.30, 1.31 | 1 |
| 7B, 8 (one run) | Prefill | 261 | 82 | 41 | 3.18 | 1.5 |
| | Decode | 8.0 | 2.2 | 1.0 | Q8_0's: 3.70 | 1 |

**A busy machine flatters us on eight threads**, since llama.cpp's wait for each other at every node. At a load of about 30, and decoding from an empty cache, it read smollm2 at up to 3,260 and decoded
at 342; at 7B it read at 119, and Q8_0 decoded at 7.1. Our first AMX kernels made 6,900 to 8,800 and 495 to 545 in those minutes, and at 7B 249 to 313 and 8.0 to 9.0. So expect a quiet machine to show about
twice for prefill, and for decoding 1.5 on smollm2 and little over 1 at 7B. Two more runs of 7B on eight threads were given up when the load rose.

**Decoding on one thread is bound by memory, and the lead is within the noise.** Five other runs of smollm2 gave 0.97, 1.21, 1.25, 1.25 and 1.25 times Q4_0's speed. Four others at 7B, beside builds, gave 0.97, 1.15, 2.5 and 7.5 times Q8_0's.

**The warm-up matters now.** llama-bench warms up, and we used not to. This machine hands free pages back to its host, and [touching them again](kernels-and-threads.md#why-prefill-seemed-to-have-slowed) took 280 ms
in one profile, nearly as long as the prefill. From a cold process smollm2 read at 383, 775 and 621 on one thread, which is 0.7 to 1.9 times llama.cpp's warm speed, and at 4,471, 4,613 and 3,428 on eight, which is 1.0 to 1.4.
Three earlier cold runs on one thread gave 0.97, 1.73 and 1.91. At 7B it costs an eighth at most. A server that has been up for a while has the pages, so the trial now warms both, and records our cold figure too.

A typical 7B answer's 1,148 positions, read as one prompt and committed to, took 23 to 26 core-seconds in three runs. The build before these kernels took 71 beside them, for the same root.
