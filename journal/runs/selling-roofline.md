# A 1.7B model's sales, against the hardware's limit

All figures are for SmolLM2-1.7B and answers of 1,020 + 129 tokens, on 8 cores of a virtual AMD EPYC with AVX-512 VNNI. They are single runs in the test profile.
Those cores were set aside, but the machine's other 24 had a load of 70 to 160, and shared their memory. The watcher, the judges and the gateway ran among that load.

## Sales

`testing/bench/selling.py`: 16 buyers through OpenAI's SDK, for two windows of 60 s after 40 s of warming up.

| | Answers a second | Of the engine's | Failed calls |
|---|--:|--:|--:|
| The engine alone | 0.43 | | |
| `tollgate up`'s defaults | 0.358 | 83% | 0 of 64 |
| The same, before the changes to [speed](../decisions/speed-of-long-batches.md) and [the queue](../decisions/queue-and-growth.md) | 0.362 | not measured | 0 of 61 |
| `--horizon 120s`, with a 503 at the cap | 0.275 | 64% | 32 of 82 |
| The same, with orders queued for a settlement, and a shorter trial at the cap | 0.301 | 70% | 0 of 56 |

**Under `up`'s defaults the changes show no gain.** Its cap never binds, and the gateway's queue had already cured the failures. Noise hides the engine's gain below.

**With a horizon of two windows of a minute, sales miss the goal of 80%.** An outside trial of the old build had sold 0.03 under such a cap. The server declared 40, and 33 would hold one window's answers.
But the 16 runs under way take 22 more, and an answer stays pending while a starved watcher is behind. With a window of an hour those runs take 0.4 (calculated; not run).

In the first run at that horizon, room came free every few seconds, and each order in between got a 503. An order now waits if some answer's window closes within a minute.

Half of the gaps in a stream were under 0.21 s. The longest were 5 to 7 s, in the old build too. They were not traced; a token that spells no text sends no chunk.

## The roofline

| | Measured limit | An answer needs | Time |
|---|--:|--:|--:|
| Products of 16 bits, `vpdpwssd` on registers | 1,250 billion a second | 1,870 billion | 1.50 s |
| Memory | 62 to 82 GB/s | 27 GB of its own cache, to decode | 0.33 to 0.44 s |

So the limit is about 0.53 answers a second, if weights are always read behind arithmetic and the cache never is. The engine makes 81% of that.
Products of 8 bits ran at 3,050 billion a second. They, or a narrower cache, would change every root.

## What was tried

Prompts of 1,020 tokens a second, in runs of a few seconds. The variants are in the commit "model: try other layouts of a batch".

| | Runs |
|---|---|
| As it was | 0.45, 0.54, 0.52, 0.55 |
| **A cache line between two positions' inputs** | 0.70, 0.63, 0.60 |
| That, with fewer and larger bands, in whole tiles | 0.37, 0.64, 0.50 |
| That, with bands cut to fit the second-level cache | 0.40 |
| The padding, with batches of 192 positions for 384 | 0.57, 0.63, 0.54 |

The inputs lay 16 KiB apart, so the twelve that a tile reads shared one set of the first-level cache. The padding gains 15 to 20%, and brings prompts to about 80% of the arithmetic's limit. The rest is within the noise.

## llama.cpp: no fair comparison yet

The goal is twice llama.cpp's Q8_0, built for the processor. Only conda-forge's build 9222 was timed, and **its own kernels use SSE3**, with MKL beside them.
`llama-batched-bench` read the prompt at 78 tokens a second, and decoded 7.9 for 16 sequences, with other work on its cores by then. That comes to 0.034 answers a second, a tenth of ours, and says nothing of a native build.
`selling.py --peer URL` times such a build's server in the same way as ours.
