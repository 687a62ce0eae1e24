# An architecture is data

Current.

**Decision.** A family of models is one entry in a table (`catalog/src/reader/families.rs`). It names the parts that its layers have (`spec::architecture`). The list of nodes, the
layout of the weights and the VM's program follow from those, and every backend interprets the list. Whatever only changes numbers is worked into the weights at the import.

## The problem

Only plain Llama files loaded. Qwen 2.5, Qwen 3, Gemma 3 and Mistral's current models were all refused. Each feature that they need could have been a branch in five
interpreters: the reference, the processor's two, the GPU and the VM. And `tiny`, whose games make a storm, must not pay a step for any of it.

## What each feature became

| Feature | It is | New code that decides a root |
|---|---|---|
| YaRN, linear scaling | Other frequencies, and a factor in the queries' weights | None |
| RoPE on halves of a head | Another order of rows | None |
| A scaled embedding; Gemma 27B's scale of scores | A factor in the weights | None |
| GELU | Another table. It is `x` times a sigmoid of a cubic, so the formula is SwiGLU's | None |
| Biases; query and key norms | One node, `adjust-heads` | One operation |
| Post-norms | The projection goes to the product, and a node adds its norm to the stream | One operation |
| Sliding windows | A first position for attention, and a second set of frequencies | A bound in each attention kernel |

A model has a node or an instruction only if it needs it. `tiny` has the same step bounds and the same cache roots as before.

| Question | Chosen | Not chosen, and why (reasoned) |
|---|---|---|
| How free is a graph? | A fixed order of twelve nodes, three of them optional | Any list of operations, read from a file: a hostile file could then describe a graph that no backend was tested on |
| Biases and head norms | One node | Two nodes. With one, a layer's length says which nodes it has, so the explorer names them from the judge's graph alone |
| Local and global layers in the VM | One routine, which looks at its layer's number | A stage for each kind. Gemma's 26 layers are no whole number of periods, and the program would double |
| The step bound of a local layer | That of a global one | A bound that stops growing. The judge would need a second kind of bound, and a game's length is set by the longest node anyway |
| Rows that no window sees any more | Kept | Dropped. The claim commits to the whole cache, and a dispute may be about any position |
| Heads of 256 on a GPU | Four blocks share a head. Each works out all scores, and mixes 64 dimensions | One block: a lane would need over 255 registers. So a long head's scores cost four times as much in a prefill |
| Mistral's attention temperature | The context is cut to where it begins, 16,384 in Ministral 3 | A factor for each position, in every kernel for RoPE |

## Against llama.cpp

`bench/fidelity/architectures.py` writes files of seeded weights, and compares 256 positions with llama.cpp in float32 (`llama-cpp-python` 0.3.38). Each control gives Tollgate a
file that is wrong in one respect. The figures are mean KL divergences, and the limit is 0.001.

| Case | Tollgate | Controls | The nearest control |
|---|--:|--:|---|
| `llama` | 0.00043 | 1 | 0.17 |
| `llama` with YaRN | 0.00064 | 2 | 0.44 |
| `qwen2` | 0.00034 | 3 | 0.041, keys' biases flattened |
| `qwen2` with YaRN, in several files | 0.00002 | 1 | 0.011 |
| `qwen3` | 0.00041 | 2 | 0.048 |
| `gemma3`, with heads of 256 | 0.00006 | 8 | 0.0018, a window of 41 for 40 |
| `gemma3` of 62 layers | 0.00030 | 1 | 0.012, the usual scale of scores |
| `mistral3` | 0.00044 | 2 | 0.066 |

The first version of the case with 62 layers scored 0.0027, against a limit of 0.002. Its random layers were loud enough to amplify rounding. They were made quieter, it
got the control that it lacked, and the limit was halved. The tests hold the same parts against a transformer in float64, with seven controls, and need no llama.cpp.

Gemma's tokenizer gave llama.cpp's tokens for all of 3,049 texts: llama.cpp's own, 3,000 random strings of awkward pieces, a licence and a source file.

## Gemma 3 in disputes

All on a 32-core Xeon with a load average over 100, in the dev profile.

| Trial | Result |
|---|---|
| Every instruction, proved at position 32,766 | 2,128 instructions. The largest proof is 2,880 bytes, and the slowest check 10 us |
| 12 duels, six with each liar | The liar lost each, in 6 or 7 rounds of a bound of 8. The largest check was 2,901 bytes, and the slowest 205 us |
| `tollgate up --model gemma3`, with a cheater for each of seven lies | Each lie was overturned or caught at the purchase, and a false challenge lost |
| `workloads/smollm2.json` with `gemma3`, 40 answers and no fault | 36 wrong answers overturned in 103 games. The dearest check was 493 us by the work meter, and the slowest 145 us |

The package on pip is the base model. Given Gemma's own chat format, it repeats the question. Given `User:` and `Assistant:` it answers, and then invents the next turn. It does not
learn to write its end token from two examples. So its built-in chat ends an answer at the end of the line.

## What it cost the others

One thread, before and after, in the dev profile. The instructions are counted by Valgrind, with AVX2, and include starting up.

| | Instructions | Processor time of a prefill | Of decoding |
|---|--:|---|---|
| `tiny` | +0.6% | 1.00 times (0.79 to 1.25) | 1.00 (0.67 to 1.56) |
| smollm2 | +0.5% | 1.02 (0.77 to 1.54) | 1.05 (0.85 to 1.39) |

Times are the median and range of 41 pairs, on a busy machine. smollm2's 5% looked real, so each build then ran 14 times on each of three copies of its weights. Decoding's medians
were 322 to 345 ms before and 326 to 361 ms after, and its best times 292 ms and 284 ms. So any loss is within the noise. No storm was run for this change.

## The last architecture

Qwen 3 was added last, in a commit of its own. It touched **three files**: six lines in the table of families, one assertion in a test, and one case for llama.cpp. Its parts
had all come with Gemma. A new kind of operation costs more: the two here each have an arm in the reference, both of the processor's interpreters, its survey, the GPU's pass, its
single node and its list of weights, the VM and the adversary. The compiler asks for nearly all of those.

## Not done

- No real Qwen or Mistral has run, since none could be had through pip.
- Mixtures of experts, soft-capped logits and LongRoPE are refused.
- **The changed kernels have not been timed on a GPU.** They have [passed their tests on one](../bugs/bug-X6-kernels-on-no-gpu.md). Those are the new `adjust_heads`, `add_normalised` and `attend_tile_256`, and small changes to every
  other attention kernel, to `embed` and `normalise`, and to how any kernel reads a projection's sums. They assemble for both architectures. Whether `7b-shape` kept its speed on a GPU is unmeasured.
