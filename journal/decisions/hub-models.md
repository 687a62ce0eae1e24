# Models from the hub

Current.

## The problem

The only real models were two 4-bit GGUF files in strangers' pip packages. Anything else had to be converted by hand. The packages also cost quality, which nobody had measured,
since every comparison with float had started from the same 4-bit weights:

| SmolLM2-135M-Instruct, on the GPL's text | Perplexity, 8 × 512 tokens | KL from float32, first 512 | Same top token |
|---|--:|--:|--:|
| `transformers`, float32 | 19.355 | | |
| Imported from the maker's safetensors | 19.413 | 0.0036 | 96% |
| Imported from the package's Q4_1 | about 25 | 0.33 | 74% |

## One importer

A second reader for `config.json` would have repeated the RoPE, window and size logic for each family. Instead `folder::config` restates the file in GGUF's keys, and one reader takes both.
Three things differ, and each is a column in a table: the tensors' names, the pairing of RoPE's dimensions, and Gemma's gains, which safetensors hold less one. Floats in the configuration are rounded to 32 bits,
as a converter would. So a folder and its exact GGUF conversion have the same root, which the tests assert for every family.

An unknown GGUF key is refused only in the family's, the tokenizer's or an adapter's namespace. In `config.json` unknown keys are ignored: `model_type` names code that reads a fixed set, and publishers add notes freely.

The tokenizer is the existing one. `tokenizer.json` is accepted only if its whole pipeline is a known one. The `tokenizers` crate would take any, but it would be a second encoder, without the escaping of control tokens.
GGUF ranks SentencePiece's tokens, and `tokenizer.json` ranks pairs, so the encoder learnt pairs too, and two more rules for the leading space.

## Which library downloads

These were judged by their manifests and sources. Only the last was built.

| Option | Why, or why not |
|---|---|
| `hf-hub` 1.0 | It needs tokio, hyper and `hf-xet`. The import may depend on no asynchronous runtime |
| `hf-hub` 0.5 | A superseded line. It turns on `ureq`'s defaults: a second cryptography library, and built-in roots that ignore a company's certificates |
| `ureq`, `rustls` and `safetensors` | All but the last were in the tree. The protocol is three requests, and lets a header be read by a range before any long download |

A name is pinned to a commit at first use, and the hub is not asked again. A seller who restarts must defend answers under the old root, whether the repository has changed or the hub is down.
For the same reason the downloads are kept after the import, at about twice its size.

## Old markets

A judge keeps a root for good, and `smollm2` has a new one. Three ways to keep the same command line working:

- Prefer the old file if the cache has it. Then two machines would found different markets by one command.
- Give the new model a new name. Then `smollm2` would stay a stranger's file.
- Ask the market. This was built: the two old roots are constants, and a party holds them against the judge's manifests. `up` must know before its judge starts, so `plan.json` records what it was founded on.

Markets on both models were founded with the binary of `4071d756`, each with a pending lie. After `upgrade`, with no hub, the same `up` started them, and both lies were overturned.

## Checks

- `testing/bench/fidelity/folders.py`: nine seeded models saved by `transformers`. The logits' error is 2.6% to 4.5% of their spread.
- `testing/bench/fidelity/tokens.py`: none of 117,239 texts differs from `tokenizers`. That covers SmolLM2's own file, and files for Qwen 2, Gemma 3 and two conversions of Llama 2 that were rebuilt from GGUF vocabularies.
- The repositories of Gemma, Qwen and TinyLlama could not be reached. Gemma's commit is the one that several public projects pin. No `tokenizer.json` of Llama 3, Tekken or DeepSeek has been tried.

## Wrong guesses

- That `tie_word_embeddings` says whether the output is tied. `transformers` saved a multimodal Mistral with true outside and false inside. Now a saved output is always used, and either flag excuses a missing one.
- That better weights would give the same short answer. Float32 stops after "Paris." by 0.26 logits, and the 8-bit import goes on. The golden text is the import's.

## `micro`

The limit of 32,768 is on the positions that one query sees, so a model with only local layers may have 131,072. One more thing rested on it: the zeros after an order's steering, which after so long a prompt
lie beyond their segment. A load there traps, and an honest server would lose. A deeper segment would change every root, so only the programs of long contexts guard those loads. The first version missed the two
penalties, and a steering of one word at the segment's end found that. A chat of 100,017 tokens takes 0.3 s through a gateway.
