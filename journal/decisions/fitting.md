# Fitting each model to the formats

Current.

**Decision.** The formats stay the same for every model. The import rescales the model to suit them, in ways that leave it mathematically the same. It chooses the
scales from the engine's own run on a sample of 96 tokens at most, so every machine chooses the same ones. They end up in the weights, under the model's root.

## The problem

Gemma 3 270M has values of 126 where the format holds 64, so it would have been refused. So was smollm2 with its residual stream 8 times larger, or its keys 16 times.
With four columns of weights 20 times larger it was accepted, and its KL divergence from float32 went from 0.004 to 0.121.

## Where the scales go

| Option | Verdict |
|---|---|
| Shifts for each layer, read at run time | Not built. Every kernel and routine would take them, `tiny` would pay steps for them, and they would do nothing for outlying columns |
| A scale for each 32 weights, as in Q8_0 | Not built. It puts a multiplication inside every dot product, on four kinds of hardware and in the VM |
| **Multiply what makes a number, and divide what uses it** | Chosen. It is free at run time, and each channel can have its own scale |

| Number | Its factor is undone by | It is chosen so that |
|---|---|---|
| The residual stream | RMSNorm, with its epsilon scaled | Its peak is an eighth of the limit |
| The inputs of head norms and post-norms | Likewise | Likewise |
| Each rotated pair of a key | The queries | Keys and queries peak alike |
| Each channel of the values | The next matrix's column | The columns are balanced, and the peak is a sixteenth of the limit |
| Each channel of any other matrix's input | That matrix's column | The columns are balanced |

Two things could not be folded away. An embedding that is tied to the output has gains of its own, so that its columns can be balanced for the output. And a score has no
factor to trade, so a model with huge scores gets fewer fractional bits for them. Neither real model needs that. It is there for Qwen 2.5, whose biases are reported to be huge.

The import makes the model as it is, runs it, and makes it again. A trial that saturates or has outlying columns is repeated, up to five in all. smollm2 takes one trial, and
Gemma two. smollm2's first use went from 1.4 s to 3.8 s, and Gemma's takes 8 s (one run each, on a very busy machine). A large model pays two or three imports for one.

## Balancing columns

A column's *importance* is the size of its weights times that of its input. No rescaling changes it. Each column is given a size that is a power of its importance,
after a *prior* has been added: some multiple of the mean importance. These are KL divergences on 512 tokens of the GPL and of Python's `argparse`.

| Power; prior | smollm2 | Gemma 3 |
|---|---|---|
| No fitting | 0.0053, 0.0046 | Saturates |
| 0, so that all columns are equal | 0.0073, 0.0082 | 0.0042, 0.0054 |
| 1/2; 1/16 | 0.0064, 0.0072 | 0.0058, 0.0075 |
| 1/2; 1 | 0.0041, 0.0048 | 0.0044, 0.0054 |
| **1/2; 3** | 0.0039, 0.0038 | 0.0031, 0.0036 |
| 1/3; 1 | 0.0040, 0.0037 | 0.0034, 0.0043 |
| 1/4; 1 | 0.0037, 0.0036 | 0.0033, 0.0036 |
| 1/3; 3 | 0.0039, 0.0039 | 0.0039, 0.0048 |
| llama.cpp's Q8_0 | 0.0052, 0.0043 | 0.0030, 0.0034 |

The last four are within the noise of one another. A half is what the theory says, so it stayed.

**Wrong guesses.** I expected equal columns to be a safe default, but they are worse for smollm2 than doing nothing: its large columns are the important ones. I expected a small
prior to be best, but so short a sample misjudges single channels. And I first gave every input a mean of 1, which pushed Gemma's weights to 59% of their limit. An input
now keeps its size unless that is extreme.

## At 8,192 tokens

The goal was at most twice Q8_0's KL divergence, or 0.008. `bench/fidelity/quality.py` was run once, after the choices above were made, on other texts: this project's documents and Rust.
Float32 is llama.cpp on the file's own weights, widened.

| Model | Prose: Tollgate | Q8_0 | Code: Tollgate | Q8_0 |
|---|--:|--:|--:|--:|
| Gemma 3 270M | 0.0045 | 0.0031 | 0.0046 | 0.0036 |
| smollm2 | 0.0033 | 0.0043 | 0.0036 | 0.0045 |
| Residual x8 | 0.0035 | 0.0043 | 0.0042 | 0.0045 |
| Keys x16 | 0.0035 | 0.0043 | 0.0042 | 0.0045 |
| Four columns x20 | 0.0038 | 0.026 | 0.0043 | 0.028 |

Every row meets the goal, though Gemma is 1.3 to 1.5 times as far off as Q8_0. No number that depends on the text passed 17% of its limit.
smollm2's perplexity on the GPL is 25.089, from 25.110, against float32's 24.973.

## What this does not catch

- A prompt that drives a model far beyond its sample. It would answer worse, but just as reproducibly. `tollgate perplexity` counts what saturates on any text.
- A score that wraps. The survey sees only each query's score for its own position's key.
- The root depends on the sample's tokens. A tokenizer that split the sample otherwise would give another root.
