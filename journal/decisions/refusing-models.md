# Refusing a model that would be run wrongly

Current in outline. Its tokenizer is replaced by [tokenizers](tokenizers.md), and [fitting](fitting.md) now rescales what it refused.

A verdict says that the server ran the registered root. It cannot say that the root is the model that its name promises, or that the
prompt's tokens spell the prompt. If the import or the tokenizer is wrong, every party is wrong alike, and nobody objects.

Three such faults were found by holding Tollgate against llama.cpp:

- The tokenizer's library takes any name for a pre-tokenizer, and guesses at those that it lacks. Under `gpt-2` and `mpt` it drops text.
- Metadata keys that the import did not know were ignored, among them `attention.causal=false` and `rope.scaling.attn_factor`.
- A model whose numbers are too large for the [formats](number-formats.md) was clamped without a word.

All three come from accepting whatever was not known to be bad. Now only what is known to be good is accepted. All figures are measured.

## Keys

`catalog::reader::metadata` lists every key as read, as harmless, or as allowed with one value. Anything else is refused by name, at every
opening. The list was made by reading what llama.cpp loads for a Llama. `general.*` is allowed as a family: llama.cpp reads its
architecture, alignment, type and name, and so do we. A key of a publisher's own is refused too, and the error says how to remove it.

Other things that were silent are now refused: a key that appears twice; a list of the wrong type, which the library took for an absent
one; a missing start or end token, at which the library and llama.cpp guess differently. A shape whose steps cannot be proved, such as
Llama 70B's, is refused before the import and not after. A context that is cut to fit the engine gets a warning.

## Tokenizers

This is how it stood with `shimmytok`, which has since been [replaced](tokenizers.md). `tekken` is now allowed, and no text is cut at 16 KiB.

llama.cpp's source has vocabularies with 46 test texts each, which a test runs. Those say little about odd characters, so 3,052
more texts (random strings of awkward pieces, and the GPL) went through llama.cpp's library, from `llama-cpp-python` 0.3.36, and ours.

| Tokenizer | Its vectors | Of 3,052 texts, differ | |
|---|---|--:|---|
| SentencePiece | Match | 0 | Allowed |
| `llama-bpe`, `starcoder`, `refact`, `command-r`, `deepseek-coder` | Match | 0 | Allowed |
| `llama3`, `llama-v3` | Match those of `llama-bpe`, their other name | 0 | Allowed |
| `smollm` | Matches those of `starcoder`, which has the same patterns | 0, also with smollm2's own vocabulary | Allowed |
| `qwen2` | Match | 175 | Allowed. All 175 hold `</s>`: a plain token in that file, which llama.cpp makes a control token |
| `smaug-bpe` | Has none; one of `llama-bpe`'s differs | 0 | Refused |
| `tekken`, `pixtral` and the rest without vectors | | | Refused. `tekken` may well be right |
| `gpt-2`, `mpt`, `falcon`, `qwen35`, `deepseek-llm` | | Differed before | Refused |
| Any model named Phi-3 | | | Refused: by that name, llama.cpp strips the space after a control token |

Reading the library showed two more faults in tokenizers that are allowed. In SentencePiece it takes the Maltese letter `Ġ` for a space,
so the text is now split there. And an `<|im_end|>` that a file fails to mark as a control token was spelt out in pieces and stopped nothing.

One difference is known to remain. A text is cut every 16 KiB for the library's regular expressions, between an ASCII letter and a
space. Where 16 KiB has no such place, one word may be split otherwise than llama.cpp splits it.

## Saturation

The import now [rescales a model](fitting.md) first, so every rescaling below is kept, and does no harm. The check remains, for what no scale can mend.

| Way to count | |
|---|---|
| A counter in each kernel that clamps | Not tried: it is a branch or a reduction in the hottest loops, in every run |
| The reference implementation | Not tried: one number at a time, so far too slow at 7B |
| **Look afterwards** | A clamped number sits at its limit. `Batch::survey` runs the same nodes and scans what each leaves. No kernel changes |

The import runs two sample prompts of at most 96 tokens, and keeps its file only if no number was at a limit. The file's name includes the
version of the checks, so an older import is made again, and a later opening pays nothing. The price is that a refused model is imported
again at each attempt. smollm2's first use took 1.5 to 2.0 s in a development build, against 0.9 to 1.4 s before in a release build, on a busy machine.

smollm2 was rescaled in ways that leave it mathematically the same. Perplexity is on the GPL, as the old code ran it.

| Rescaling | Perplexity | On the sample | |
|---|--:|---|---|
| None | 25.11 | | Kept |
| Residual x4; keys x4 | 25.11; 25.11 | | Kept |
| Residual x8 | 28.75 | 2 of 4,637,952 residual values | Refused |
| Keys x8 | 25.04 | 269 of 760,320 keys | Refused, though it did no visible harm |
| Keys x16 | 28.22 | 9,951 keys | Refused |
| Four weight columns x20 | 28.62 | Nothing | **Kept** |

Two numbers in four million cost 14% of perplexity, which is why the test is for none and not for a share. On 4,096 tokens of the GPL,
smollm2's largest value is 28% of its limit, its residual 20%, its keys 19% and its queries 12%. `tollgate perplexity --json` reports these.

## What this does not catch

- **Lost precision.** Large columns saturate nothing; they leave the rest of their row too few levels. That needs another quantiser.
- A prompt that drives a model further than the sample does.
- Attention scores and weighted sums of values that wrap. They leave no trace in memory.
