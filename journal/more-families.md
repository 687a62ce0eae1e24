# More families, with no new node

**Current.** gpt-oss, GLM 4.5 and Granite's shared experts import from safetensors, as do checkpoints in FP8 and MXFP4. None has run with real weights: none was downloaded, since the hub had refused this machine Qwen and gpt-oss, and the others are large.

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

The script's limit of 0.06 was set for `+q8`, which it still runs. Twelve duels each on the seeded GLM and gpt-oss ended rightly.

Qwen 3.5's pattern is held against `transformers` and llama.cpp's vectors. Three of those leave accents apart, where `transformers` joins them, and are passed over. That of o200k is held against Meta's program for Llama 4, and DeepSeek's against `tokenizers` on a copy of its file from a package.

## Mistakes

Naming a product's result in the VM's routine freed two registers one line earlier. That changed the program, and so the root, of every model. The golden root of `tiny` caught it, but `tiny` has no experts, windows or blocks. `the_program_of_every_shape_that_a_release_could_register_is_unchanged` now holds 384 shapes to a digest that `89623a48` gave.

## What is left

- **gpt-oss's chat.** The prompt opens its final channel, so it does not reason, and tools are given as text. To let it reason, open the analysis channel, treat `<|message|>` as the closing tag, and hide the header before that. A call's name is in that header.
- **Gemma 4** has heads of 256 and 512 in one model, so the cache's rows and the routines need a shape for each kind of layer. Padding every head to 512 would double the cache, and no GPU kernel has that size.
- **Capped logits** are not built, since only Gemma 2 and 4 use them, and both need more. The sigmoid's table would be off by up to 0.06 in a logit, so they need one with interpolation.
- **MiniMax M2** needs only a norm across all heads. GGUF files of the new families need their keys and names.

## Vectors that are left out

The test against llama.cpp's vectors skips three of Qwen 3.5's that are not in NFC, and does not hold `gpt-4o` or `deepseek-v3` to them. Recorded tokens stand in. Nobody else has confirmed that this is as strict.
