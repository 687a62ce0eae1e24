# Reusing the start of a prompt

Current.

**Decision.** Servers and watchers keep the caches of finished runs, by their buyer and tokens, within a budget. A later run takes over the rows of the longest match. Keeping one copies
nothing, and whoever takes it over copies only the rows that it shares.

## The problem

Each turn of a chat sends the whole chat. Outside trials found that a later turn of 2,300 tokens on smollm2 waited 1.6 to 3.0 s for its first token, against llama.cpp's 0.2 s. A watcher paid the same again.

A row depends only on the tokens up to its own, since every scale belongs to one token. So reuse changes no bit, and needs nothing from the judge. Deadlines and prices still count the whole replay.

## Options

All reasoned.

| Option | Verdict |
|---|---|
| Pages of the cache in a tree of prefixes, as in vLLM and SGLang | A system prompt is then held once. But the processor's attention reads each head's values as one array, and would have to follow pages. The GPU's cache is paged, and shares pages behind the same `fork` |
| Look among the traces that a party keeps for games | They belong to the defence, which shares no lock with sales. A watcher keeps only wrong ones |
| Copy a finished run's cache into a store | 600 MB for each answer at 7B, on the lane's thread, though most are never reused |
| **Share the finished cache, and copy on the first write** | Chosen |

The store is a sorted map, so the longest match is one of a prompt's two neighbours. A chat's new turn replaces the turn before, and otherwise the least recently used gives way. A match of under 32 tokens is not used.

A model as small as `tiny` keeps none unless it is asked to. It would hold gigabytes to save a millisecond, and each of its games would start with a copy.

Only finished runs go in, so two prompts that are read at the same time share nothing.

## One buyer's prefixes serve no other

At first all buyers shared them, which told nobody more than the public log did. Once prompts were private, it was a way to confirm a guess, and to extend a match piece by piece.
One buyer sent smollm2 a prompt of about 350 tokens with a PIN near its start, and another tried ten PINs. On six crowded cores the right one took 465 ms, and the others 1,029 to 1,951.

| Option | Verdict |
|---|---|
| Separate them only at servers | An ordered audit's pass would time the watcher's prefixes in the same way |
| Hold an answer back for the time saved | It gives up what the buyer gains |
| A secret in the order, as vLLM's `cache_salt` | A new field in every payload. It could also separate the API keys of one user |
| **Put the buyer's key before the tokens** | Chosen. A transcript now names its buyer |

A system prompt that many buyers use is now read once for each. Tests: server `a_sale_keeps_its_prompt_only_for_its_own_buyer` and `a_replay_reuses_only_the_prompts_of_its_own_buyer`.

## Results

Measured on smollm2, for 40 new tokens after 2,260, by `cargo bench -p tollgate-model --bench chat -- THREADS` and `llama-bench -d 2260 -p 40 -n 0`, in two turns each. The machine was a Xeon with AMX, with five times
as many busy threads as cores. That hurts llama.cpp's threads more than ours, so only its best figure means anything.

| Seconds to the first token | 1 thread | 8 threads |
|---|---|---|
| Nothing kept | 2.7, 2.8 | 0.48, 1.43 |
| A later turn, median of nine | 0.144, 0.143 | 0.079, 0.085 |
| llama.cpp's faster format, which was Q8_0 | 0.48 to 0.58 | 0.145 to 0.65 |

Ours includes copying the 52 MB that it takes over. Neither includes tokenising or the network.

## What is left

- On the processor, many chats with one system prompt each hold a copy of it.
- Rows that are taken over are hashed again. That delays the claim, and not the first token.
- A gateway does not send a chat back to the server that has its last turn, unless the request names it.
