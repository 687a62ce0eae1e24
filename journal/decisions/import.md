# Importing a model

Current. Its tokenizer is replaced by [tokenizers](tokenizers.md), and the source of its models by [hub-models](hub-models.md).

A server and a watcher import the same GGUF file on different machines and must get the same root, or one of them
loses its stake. The file may also be hostile, and fifty processes may ask for it at once.

Figures are from one 32-core machine that other builds were loading (load average 10 to 70), so times are rough.

## Decoding without floats

| Option | Verdict |
|---|---|
| A library's `f32` dequantiser, then round | Not tried. `scale * q - offset` may round differently when a compiler fuses the two operations, and a lint cannot see into a dependency. |
| Soft floats | Not tried. Deterministic, but it imitates roundings that we do not want. |
| **Integers from the bit patterns** | Chosen. |

Every quantised weight is a half-precision number times a small integer, plus at most one more such product. Halves
are multiples of 2^-24, so `i64` with 32 fractional bits holds every such weight exactly. Only F32 and BF16 can round.

Measured: smollm2 was requantised by `llama-quantize` into 14 files, and every 64th row of every tensor was compared with
`gguf.quants.dequantize` from llama.cpp's Python package. Of 29.9 million values in 14 encodings (at least 276,480 in
each), none differed. I had expected differences in the last bit of the K-quants, from the reference's own rounding;
real scales leave `f32` enough room. A unit test pins that package's results for all 14 on scrambled bytes.

smollm2's width, 576, is no multiple of 256, so only its `ffn_down` takes K-quants, and its "Q2_K" file turned out to hold
no Q2_K tensor at all until `--pure` was given. IQ4_NL is in the list because older quantisers fall back on it for such rows.

Perplexity after import (the first 4,096 tokens of the GPL-3, in windows of 512; float32 scores 24.973 on the original
Q4_1 file). All the others are requantised from that file, so the low rows show quantising twice, not the importer:

| Q4_1, the original | F16 | BF16 | Q8_0 | Q6_K | Q4_K_M | Q5_K_M | IQ4_NL | Q3_K_M | Q4_0 | Q2_K |
|---|---|---|---|---|---|---|---|---|---|---|
| 25.110 | 25.110 | 25.120 | 25.052 | 25.100 | 26.178 | 27.972 | 28.788 | 29.347 | 31.267 | 34.200 |

Q8_0 beats the file that it was made from by 0.06: that is the size of the noise in this measure.

An untied output, `rope_freqs` and linear RoPE scaling are tested on synthetic files only. No real Llama 2 or 3 was at hand.

## Reading, not mapping

The reader is our own, under 400 lines, because what matters in it is what it refuses. Every length is checked against
the bytes left before it is allocated. Tensors may not overlap, or a small file could describe a model that fills the
disk. A tensor that the engine would not use, such as a bias, is an error: ignoring it would import another model.

Rows are fetched with `pread`. A mapping would save a copy, but needs `unsafe` and dies by SIGBUS if the file shrinks;
it was not tried. Measured, for a whole process that opens the model and makes one to three tokens:

| | First time | From the cache | Peak private memory |
|---|---|---|---|
| smollm2, 32 cores (3 runs) | 0.37-0.45 s | 0.10 s | under 260 MiB, the mapped weights included |
| smollm2, 2 cores (3 runs) | 0.63-0.77 s | | |
| A synthetic 3.8 GB Q4_K file in Llama-2-7B's shapes (1 run) | 27 s | 1.0 s | 309 MiB |
| `7b-shape` (1 run) | 16 s | 0.7 s | 328 MiB |

A mutation fuzzer aims at the header's types and lengths. One run of 3,000 files found no panic; each test run adds 256.

## The cache

A model is written in a scratch directory, synced and renamed, so readers need no lock. A file lock only spares fifty
processes from each doing the work. Measured: an importer killed half-way left 94 MB of scratch; 16 processes started
together then gave one root, and left one file and no scratch.

**When is an entry stale?** A version number depends on someone remembering to raise it, and a forgotten one is the worst
failure there is: two honest parties with the same build and different roots. So the entry's name also holds the root of
`tiny`, which passes through the same quantiser, tables and layout. The VM's program is assembled at each start and never
cached. Only a change to the GGUF reader still needs a number raised by hand.

A source file is known by its path, inode, size and change time. Hashing it would be surer, at the price of reading
gigabytes at each start (not measured). The cached weights, though, are hashed at every opening, and imported again if a
bit has rotted. That is included in the "from the cache" column, and buys safety for a stake.

## The tokenizer

The library has since been [replaced](tokenizers.md), and templates have gained a date and tools.

`shimmytok` reads GGUF vocabularies directly; Hugging Face's `tokenizers` would need a converter and llama.cpp's table of
split patterns, and was not tried. I expected to call the library and be done. Checks against llama.cpp found otherwise:

| Measured | The library alone | Wrapped |
|---|---|---|
| llama.cpp's 46 test texts for Llama 3 | 0 differ | 0 |
| The same for Llama 2 (it adds no space before a leading space) | 15 differ | 0 |
| 2,000, then 8,000 control tokens in one prompt | 71 ms, 1,093 ms | 1.7 ms, 6.6 ms |
| 1.1 MB of spaces | stopped by hand after 9 minutes | passes, in a test suite of under 3 s |

The last two would let any user freeze a gateway. So control tokens are found by Aho-Corasick, and long text goes in
parts of 16 KiB, cut between a letter and white space, where no token can span. (Text with no such place in 16 KiB is cut
anyway, and may tokenise a little differently there.) The library also decodes only to whole strings, which breaks a
character split across tokens, so decoding is ours. smollm2's ids match llama.cpp's on all 7,639 tokens of the GPL-3.

Chat templates run in minijinja with limits on instructions and output. Of the 82 templates that ship with llama.cpp, for
all architectures, 64 rendered a four-turn conversation. The rest reject a system message, are for speech or tools, use
Hugging Face's `generation` tag, or ask for today's date. There is no clock on purpose, so that a retried request is the
same order; Llama 3 copes, but Mistral Small 3.2 can only be prompted raw.

Known gaps: a template written to double a string forty times can still exhaust memory, since minijinja counts
instructions and not bytes. And, as in llama.cpp, a control token spelt out in a message becomes that token.
