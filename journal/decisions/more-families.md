# More families, with no new node

**Current.** gpt-oss, GLM 4.5, Qwen3-VL's dense text models and Granite's shared experts import from safetensors, as do checkpoints in FP8 and MXFP4. None has run with real weights: none was downloaded, since the hub had refused this machine Qwen and gpt-oss, and the others are large.

## The problem

Of 64 real configurations, 13 imported. A refusal named only the architecture.

The judge names a node from the number of nodes in a layer, and a root binds every instruction of the program. So a new part should add no node, and must leave every earlier program alone.

## Each part

| Part | Where it went | Not chosen |
|---|---|---|
| Shared experts | The last experts, which `route` always appends with a share of 1. A wider network is cut into several | A second feed-forward network in the layer: three more nodes in every backend |
| GLM's dense first layers | The same cutting, behind a router of zeros. Ties choose the first experts with equal shares, and the import multiplies by their number | Layers of two kinds, which the graph's one repeated stage cannot have. The cost is a layer of zeros on disk for each |
| A sigmoid router with biases | A region of `route` | |
| The routed experts' factor, partial RoPE, YaRN with no truncation | The weights and frequencies | |
| Attention sinks | One more score in the softmax, which meets no value | A made-up first position in the cache, whose score would depend on the query |
| Biases on matrices | A region of the matrix, added after its scales | A constant channel of input, which RMSNorm does not leave |
| The clamped activation | Another table, and three more instructions. The fitting leaves its hidden vector's scale alone | |
| FP8, MXFP4 | Decoded by the import, and quantised again like any weights | Keeping their codes. gpt-oss-20b therefore takes about 21 GB (calculated), or 12 with `+q4`, where its files take 13 |

They take four bytes at the end of the shape, where earlier files have zeros. Three bytes of that leaf are left.

## Against `transformers`

`testing/bench/fidelity/folders.py`, with `transformers` 5.17 on seeded weights. It reads the FP8 and MXFP4 files itself. Each figure is the logits' error as a share of their spread.

| Model | `+q8` | `+a8` |
|---|--:|--:|
| Llama, for comparison | 0.034 | 0.054 |
| Mixtral, for comparison | 0.057 | 0.097 |
| Granite with a shared expert | 0.013 | 0.018 |
| GLM 4.5 | 0.021 | 0.031 |
| gpt-oss in MXFP4 | 0.023 | 0.036 |
| Qwen 3 in FP8 | 0.031 | 0.048 |
| Qwen3-VL, given text | 0.033 | Not run |

The script's limit of 0.06 was set for `+q8`, which it still runs. Twelve duels each on the seeded GLM and gpt-oss ended rightly.

## How many import

The list of the first 64 configurations was not kept. So the count was taken again, on the 89 files `config.json` in the package `aiconfigurator-core` 0.12.0. It counts those that pass the import's reading of that file. No tensor or tokenizer was there to be checked.

| Build | Pass | Which |
|---|--:|---|
| `89623a48` | 12 | Qwen 3, Llama 3.1 and Mixtral |
| With FP8 and gpt-oss | 17 | |
| With Qwen3-VL | 22 | |

Two more pass in each row and are not counted. They state their quantisation in another file, and their tensors should be refused. Most of the rest need latent, linear or state-space attention. Gemma 4 is 3 of the 89, Qwen3-VL's mixtures 2, and MiniMax M2 4.

## gpt-oss's chat

A turn of gpt-oss is several messages, each with a header that names a channel, and for a call the tool. Left alone, the names of channels read as its answer.

| Option | Verdict |
|---|---|
| The prompt opens the final channel, and tools are text | The first version. The model never reasons, which it was trained to do. It stays for outputs that an automaton holds, since those can have no control token |
| The prompt opens no channel, and the gateway reads every header | Not built. The judge's search for stop strings knows one opening and one closing of reasoning, so it would need a new format |
| **The prompt opens the analysis channel, and the first `<\|message\|>` closes the reasoning** | Chosen. The second header then counts as reasoning for stop strings and for `reasoning_tokens`, with no change to the rules |

The gateway respelt each later message as the tags and calls that its parsers already read, until [typed pieces](typed-pieces.md) replaced that. It finds headers by control tokens, so no text can pass for one. Reasoning that led to a call goes back as that call's text, which the template puts in the analysis channel. The prompt is tested with OpenAI's real template, and the reader with written outputs. No real gpt-oss has produced one here.

**Left over.** A stop string is also looked for in any third header, such as that of a call after a preamble. Reasoning that comes after the answer has begun is dropped.

## Mistakes

Naming a product's result in the VM's routine freed two registers one line earlier. That changed the program, and so the root, of every model. The golden root of `tiny` caught it, but `tiny` has no experts, windows or blocks. `the_program_of_every_shape_that_a_release_could_register_is_unchanged` now holds 384 shapes to a digest that `89623a48` gave.

## What is left

- **Gemma 4** has heads of 256 and 512 in one model, so the cache's rows and the routines need a shape for each kind of layer. Padding every head to 512 would double the cache, and no GPU kernel has that size.
- **Capped logits** are not built, since only Gemma 2 and 4 use them, and both need more. The sigmoid's table would be off by up to 0.06 in a logit, so they need one with interpolation.
- **MiniMax M2** needs only a norm across all heads. GGUF files of the new families need their keys and names.

## llama.cpp's vectors

Qwen 3.5's pattern is held against `transformers` and against every one of llama.cpp's vectors. Three of those have loose accents, which llama.cpp leaves apart and the owners' tokenizer joins. They were skipped at first. Now each must match with only the joining left out, and the whole tokenizer must give the tokens of the joined text.

llama.cpp 0.3.38 has no vectors for `gpt-4o`, `deepseek-v3` or `tekken`, and the test fails if it ever has. The pattern of o200k is held against Meta's program for Llama 4, and DeepSeek's against `tokenizers` on a copy of its file from a package.
