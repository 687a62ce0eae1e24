# Steering: penalties, biases and structured output

Current. Bounded strings are replaced by [counters](counters.md), and JSON's grammar by [json-grammar](json-grammar.md).

An order had a temperature, `top_p` and a seed. The gateway refused `top_k`, `min_p`, the penalties, `logit_bias` and `response_format`, because a
server that applied them would have been overturned. They had to enter the disputed run, reach watchers through the log, and cost a plain order nothing.

## One stream, not a field for each

| Option | Why not, or why |
|---|---|
| Fields in `Task` | Every piece of a claim repeats the order, and a piece has 4 KiB. 300 biases take 2.4 KiB, and an automaton does not fit. Five more numbers are 20 bytes on every plain claim |
| A third stream, with its own root and segment | 32 more bytes in every order and every step proof, and new code in the feed, the archive, the mirror and the wire |
| **Words after the prompt, under its root** | Chosen. Chunks, drafts, the feed, standbys and the archive carry them already. An order grows by one length, 4 bytes |

The judge learns only to count the words, and not to hold them against the vocabulary. It checks nothing else of them, so **any words must have a meaning**.
That was easier than validating them: a token is clamped to the vocabulary, a count never bounds a loop, and a state has 16 bits, so its row is always inside the segment.
The price of this choice is a name: a field called `prompt` now holds the steering too.

## Bytes, not tokens

A table over tokens makes the VM's work trivial, but the order must then describe the vocabulary. That option was not built. By arithmetic, one bit for each of
smollm2's 49,152 tokens is 6 KiB for a single state, and a class for each token is at least 48 KiB before any table. For gemma3 it is 256 KiB.

So the automaton reads bytes, and the weights hold each token's bytes, under the model's root. They are there twice: by token, to follow the last token in a few
hundred steps, and as a trie, to try all tokens in one loop of a fixed length. The layout must follow from the shape, so the trie has room for three entries a token.
smollm2 uses 2.0 and gemma3 2.2. A token of more than 31 bytes is never allowed. The two tables add 2.2 MB to smollm2 and 11.5 MB to gemma3, and a plain run never reads them.

Most states of a schema have one way out, so rows overlap as in a parser generator's tables, and such a state takes one word.

| `cargo bench -p tollgate-steering`, dev profile, on a busy Xeon | Bytes | To compile |
|---|---|---|
| An IP address | 392 | 0.3 to 0.4 ms |
| An object of two strings, an integer and a list | 2,068 | 1 to 5 ms |
| Any object, three levels deep | 5,232 | 15 to 31 ms |
| A string of at most 200 characters | 38,712 | 75 to 85 ms |
| `[ab]*a[ab]{40}` | Refused | 43 to 71 ms |
| `(?s)(.?){3000}\w` | Refused | 2.0 s |

Counted strings are the weak case: each character repeats the states that check UTF-8.

## Which library

- **llguidance** parses lazily, and has no finite table to put in an order.
- **outlines-core** turns a schema into a regular expression, which is what we need. But its source silently ignores `minimum`, and `pattern` beside `maxLength`, and joins
  the parts of an `allOf` end to end. So its matches need not be valid. Nothing bounds the expression's size, and it needs `tokenizers` with a C library.
- **regex-automata** was in the build already, and makes the DFA. The step from a schema to an expression is ours, and refuses every keyword that it cannot enforce.

Our first guess was that the library's limits on memory would bound its time. The last row above took 8 to 9 s within them, because one transition may visit the whole NFA.
We now drive its lazy DFA ourselves, and stop after 2 s of [processor time](../bugs/bug-X21-pause-gives-400.md).

## What a plain order pays

Deadlines, fees and the round bound follow from the longest node, which is `sample`. So steering is two nodes, each shorter than that, and both halt at once in a plain order.

| Most steps at position 0 | `steer` | `truncate` | `sample` |
|---|---|---|---|
| tiny | 17,439 | 26,899 | 27,313 |
| smollm2 | 4,322,066 | 3,154,196 | 4,564,048 |
| gemma3 | 23,085,334 | 16,785,687 | 24,339,009 |

At first `steer` went over the whole vocabulary to penalise, and took 5.7 million steps on smollm2. It now goes over the tokens so far. `top_k` counts by bytes in four passes, since
a search bit by bit would not fit. A position of `tiny` has 25 nodes in place of 23, so one dissection of a game has two more roots. Its cache root is unchanged.
The time for one batch that any deadline allows grows by 96 steered tokens, which is 2 ms on `tiny`.

A steered draw with top-p took 430 to 614 us on smollm2, against 294 us plain, and 2.6 to 3.6 ms against 1.6 on gemma3. That was before the passes that are turned off were skipped, and is at most 8 ns more for each token of the
vocabulary, and the floor allows 70. A GPU hands the logits of steered slots to the host, one slot at a time. That has not been timed on a GPU, and will be slow for large batches.

## On a running market

`bench/steering/constrained.py` buys from `tollgate up --model smollm2`, eight answers at a time, under five schemas. Python's `jsonschema` checks each. After every hundred it buys
plain answers with the same prompts and lengths, and it compares the server's processor time. These are dev builds on a Xeon of 32 cores, with a load average of 80 to 125.

| Run | Finished, and all fit | Speed against plain | Rounds of a hundred |
|---|---|---|---|
| Two threads and the default horizon; stopped early | 196 of 200 | 0.70 | 0.61, 0.83 |
| One thread, `--horizon 20m` | 1,076 of 1,100 | 0.82 | 0.55 to 1.07 |
| The same, once passes that are turned off were skipped | 1,076 of 1,100 | 0.88 | 0.77 to 1.00 |

The rest reached the limit of 128 tokens. The rounds vary so much that the last step may be noise. In the first run the server met its cap and declined 54 orders. Steering hastens that,
since 128 bytes count as a whole position, which is far more than a large model needs for them. One rate for price and work was the simpler rule.

`tollgate cheater --lie input` runs an order without its steering. Asked for JSON it sold "The capital of France is Paris.", and the watcher had that overturned at the run's first step.
With steering, the largest proof of any instruction of smollm2 at its full context was 2,656 bytes, and the slowest check 9 us.

## What the tests found

A shortcut stopped the native walk at the trie's first zero entry. But the byte 0 at depth 0, with no token, is such an entry. The comparison with the VM under hostile values failed on its next run.

## Log-probabilities are unchecked

To bind them, each position's row of the cache would hold its 21 numbers, and the user would get an opening of each against the claim. Every watcher would then rank the logits, and with `echo`
work out the prompt's logits too. That was not built. The wish for them travels beside the order, so the log and the judge never see it, and the response says `"unchecked": true`.
The server copies the logits that it has anyway, so nothing is run twice. For `echo` it must make the prompt's logits, which the floor, and so the price, counts already.

## Attacks by a buyer

A reviewer who had written none of this looked for an order that makes an honest party lose, crash or be late. No order made one lose or crash.

| Tried | Found |
|---|---|
| Native code against the VM, at its bound of steps, under seven hostile steerings of up to 64 KiB | All 28 nodes agreed, on each of `tiny`, smollm2, gemma3, and `tiny` with 32,000 and 262,208 tokens. 7B's own weights were not run |
| 560 proofs of `steer` on each, at an early position | At most 1,636 bytes |
| Words outside the vocabulary, at the edges of chunks, through a server and a judge | Sold, and read back whole |
| 24 purchases under a schema near the limit, with 256 biases and `echo`, from `tollgate up` with a cheater and audits | The one lie was overturned, the 23 honest answers became final, 8 of them audited, and no node panicked |
| A prefix from a run with other steering | By reading: only keys and values are taken over, and the position that first samples is always run |
| `echo` in a device's batch of 2,048 positions | It would copy 2 GiB of gemma3's logits, and score them on one thread while every run waits. **Fixed:** a batch takes 128 such positions beyond one for each run |

The floor covers the work, but a *declared* speed may not. These are multiples of the floor speed on one thread, by processor time, in the dev profile with a load average near 100.
Each is one measurement with top-p, of 96 tokens of output, or of the whole context for `tiny`. The automaton is a random table of 64 KiB, whose length adds to the floor's time.

| | The trial that sets the speed | A plain replay | With one word of steering | With the automaton | A prompt of 96 tokens | With `echo` |
|---|--:|--:|--:|--:|--:|--:|
| `tiny` | 13.3 | 7.4 | 6.2 | 5.9 | 14.3 | 5.0 |
| smollm2 | 6.4 | 8.9 | 11.7 | 41.0 | 13.1 | 8.2 |
| gemma3 | 5.8 | 5.9 | 13.3 | 27.1 | 24.7 | 5.8 |
| `tiny` with 32,000 tokens | 10.9 | 4.0 | 15.2 | 15.8 | 54.7 | 2.6 |

A party declares at most half of its trial's figure. The real models have room to spare on a processor. `tiny` falls a tenth short, and the last row falls short with no steering at all.

A GPU is the open case. The automaton added up to 1.7 ms to a token of gemma3, whose floor allows 40 ms for a steered token. One thread does that for the whole device, so no such party passes about 25 times the floor speed.
Its trial steers nothing and runs on every core. The cure is to steer on the device, or to measure on the worst mixture of work. Neither was built, and no GPU was at hand to try the attack.

## Known limits

- The sum of squares that an [auditor](audits.md) must know is of the steered logits. Where an order bans most tokens, an auditor could skip their rows of the output matrix, though not the layers.
- Seeded models and imported ones have new roots, since the weights hold the spellings.
