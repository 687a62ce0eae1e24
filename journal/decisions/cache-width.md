# The cache keeps 16 bits

Current.

Keys and values stay `i16`. An 8-bit cache with rotated keys halves their memory, and decodes up to 15% faster on a processor. But it reads
prompts about a fifth slower, and it adds 15 to 40 times as much error, which grows with the outliers in a model's keys.

The loser is in the commit `model: an 8-bit cache with rotated keys, as a trial behind a feature` (`5821d15`). Build it with the feature `narrow-cache` of
`tollgate-model`. It changes only the processor's engine. The reference, the VM and the GPU were never taught it.

## The problem

A typical 7B answer has 574 MiB of cache. That limits how many answers a party can hold, all of it is hashed, and each decoded token reads
all of it. An earlier trial had found 8 bits no worse in perplexity, 25.096 against 25.110.

## The two designs

- **16 bits**, with a fixed scale for keys and another for values.
- **8 bits**, with a step size for each position and head. A Hadamard transform spreads a key's outliers over its dimensions first, and the
  same transform of the queries leaves the scores as they were. Each score is then multiplied by its key's step, and each weight by its value's.

## Quality

Perplexity cannot tell these apart: Q8_0 "beats" float32 by it. So the measure is the KL divergence from float32, in nats a token, on the GPL-3: four
windows of 512 tokens for smollm2, and two for Gemma 3 270M. The first row is of the integer engine. The others are of a float32 model in NumPy that rounds where the
engine would. It gave 0.0050 and 0.0054 for the first row.

| Model | 16 bits | 8 bits, rotated | Q8_0 |
|---|--:|--:|--:|
| smollm2, the whole engine | 0.0050 | 0.0055 | 0.0051 |
| The cache alone, with exact weights | 0.00001 | 0.0004 | |
| Gemma 3 270M, the cache alone | 0.00006 (0.0008) | 0.0009 | 0.0028, weights included |
| smollm2 with every key 16 times larger | 0.0050 (0.159) | 0.0054 | 0.0050 |
| Two of a head's 32 pairs 16 times larger | 0.0050 (0.0080) | 0.0079 | 0.0051 |
| The same, 64 times | 0.0055 (0.267) | 0.038 | 0.0051 |

Where keys were made larger, queries were made smaller, so the model is mathematically the same. Q8_0 keeps its cache in 16-bit floats.

**The figures in brackets are for fixed scales**, the same for every model, which clamp these. Those before them are for 16 bits with scales
that fit: one for each layer, or for Gemma one or two more bits of headroom. The importer has since learnt to [fit them](fitting.md).
So 8 bits match or beat fixed scales in four rows, but by their steps and not by their width. Fitting a scale costs nothing at run time, whereas nothing gives 8 bits back what they round off.

Cheaper kinds of 8 bits were worse. With steps that are powers of two, Gemma's figure is 0.0022, and without the transform 0.0060. Rotating the values too gave 0.0010.

## Speed

Two processes of one thread each took turns, step by step, on a Xeon with AMX that others kept very busy. Each figure is the 8-bit cache's speed in times the other's, at 1,020
positions: the median of the turns, and their range.

| Work | smollm2 | `7b-shape` |
|---|---|---|
| Reading the prompt, with its commitment | 0.83 (0.63 to 1.33) | 0.78 (0.75 to 1.03) |
| The commitment alone | 1.44 (0.69 to 2.65) | 1.22 (0.94 to 1.72) |
| Decoding for one buyer | 1.12 (0.86 to 1.75) | 1.04 (0.85 to 2.01) |
| Decoding for 16, or for 8 at 7B | 1.06 (0.94 to 1.28) | 1.15 (0.69 to 1.59) |

The noise is as large as the differences, but bytes bound them (reasoned). A lone 7B token reads 6.6 GB of weights and 0.5 of cache, so 8 bits can save 4%. Eight
buyers can save 20%, and a commitment is 3% of a replay. Prompts pay for the transforms and for two more passes over the scores, which were not tuned. And a replay, which a
verdict waits for, is all prompt.

## What is given up

Half the memory of a cache, and on a GPU that decodes 64 answers of Llama 2's shape at once, up to 40% of the time (reasoned from bytes). Models since then share each key head among four to eight
queries, which shrinks the cache by more than this would.

One more cost showed up on paper. A 7B row of 8-bit numbers is exactly 256 KiB, so its steps would double its stride in the tree again, or need a segment of their own. The trial left them out of its roots.
