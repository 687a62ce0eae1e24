# Tools, three APIs and several choices

Current.

## The problem

Of 60 jobs with real clients, 23 passed. Every agent framework failed on its first tool, three failed on their first default call, which goes to `/v1/responses`, and harmless fields such as `parsed` got a 400.
Right after this change 52 passed and 4 were skipped for want of their clients. Of the 4 that failed, one was an answer that ran to its length limit, and three were outside this change: a crowd with no `max_tokens`, the list of answers, and CORS.

## Which format a model calls tools in

| Option | Verdict |
|---|---|
| A parser for each family, chosen by a flag or a table | Not built. The table is never complete, and a wrong entry fails in silence |
| One format for all models | Kept as the fallback. A model calls best in the format that it was trained on |
| Learn the format from the model's template | Chosen |

The template is given a conversation in which the assistant has called a made-up tool, once and then twice. What it writes around the name and the arguments is the format: four strings. The same four strings drive the parser and the automaton, so the two cannot disagree.
That finds a format in 20 of the 82 templates that llama.cpp ships, among them Qwen 2.5 and 3, Llama 3, Hermes and Granite 4. The rest have no tools, write arguments as XML, or write each call's id, and get the fallback.

A control token has no bytes, so an automaton cannot ask for one and an answer's text does not show one. They are taken out of the format. If what is left begins with an ordinary word, the fallback is used, or any sentence with that word would be forced into a call.

Tools and their arguments are a stranger's text, and only a message's content had its control tokens escaped. Now every string of a conversation has.

## When a call is held

A forced or strict call is in the order's automaton. With `auto` and a strict tool, the automaton allows any text until the format's first word, and only calls after it. A call that is neither is not held: the automaton is paid for, and an agent's twenty tools would not fit.
A forced call whose schema cannot be enforced gets a 400. Holding it only to "any object" would have worked more often, and promised less than the buyer had asked for.

On `tiny`, a cheater that changed a forced call's amount from 21711 to 15941 was overturned by a watcher. No agent loop has run on a model that is large enough to choose its tools well.

## Three APIs, one purchase

`/v1/responses` and `/v1/messages` are rewritten to a chat's fields before anything else reads them. A test checks that the three give equal requests. On the way out, the text is cut into blocks once, and each API only spells those.
Translating a chat's finished stream was the other option. It would have parsed every event again, and lost which stop string had fired.

## Several choices

Each choice is a whole purchase, under a key or a fingerprint of its own. Three things were wrong in the first draft.

- When one choice failed, the others' responses were dropped, which marked them delivered. The retry would have paid for them again.
- A connection keeps one callback for a response that is lost, so only the last choice would have been opened again.
- Each choice copied the request, schemas and all: 128 times up to 20 MB.

A fourth showed only on real processes: each choice was checked against the whole balance, or the key's whole limit.

| Request | Paid | Got |
|---|--:|---|
| `n` 8 of 49 credits each, on a balance of 300 | 294 | A 503 |
| `n` 128, on a limit of 1,000 | 944 | A 429 that said to try again |
| `n` 8 with no `max_tokens`, on a balance of 600 | 600 | A 503 |

No retry could succeed. Now every choice finds its purchase first, and then all are funded at once (`openai/funding.rs`): one reservation is split among
them, so that two requests cannot each get half of what they need. If that fails for a retry, the judge is asked which choices are bought, and only the
rest count. To refuse a default limit that the balance cannot cover was simpler, but two chats on SmolLM2 would then need 164,000 credits. So each gets an equal share.

## `max_tokens: 0`

An order is for at least one token. Scoring a prompt buys that token and hides it, and `usage` counts it, since it is paid for.

## The fallback's wording

On SmolLM2-1.7B all three agent frameworks failed at first. The model copied `<tool_response>` into its answers. Five small tasks with two tools, at temperature 0:

| The guide and the results | Finished |
|---|--:|
| "To call one, write", and results in tags | 1 |
| The same, and results in words | 0: it talks of the tool |
| **"Your reply MUST be a call", and results in words** | 3 |
| The same with calls in a JSON list | 3 |
| Either, with a reminder after each result that it may call again | 0: it never stops |

The wording was chosen on these five, and `examples/agent.py` asks one of the three. It runs to its end in LangChain and Pydantic AI. Under OpenAI's Agents SDK the model makes both calls rightly, and then calls on until the limit of turns.
The two tasks that always failed need one tool's result as the other's argument.

## Reasoning, and a call that is cut off

Only a `<think>` at the very start counts, or one that the template has left open. An output under a schema cannot close that, so it is all answer; the order's automaton is asked whether it allows the tags.
No model that reasons has run here, so the tests use a server that says such text.

What the parser still holds when an answer ends in `length` is dropped. That may be a last `<` of ordinary text, which `receipt.tokens` still has.
