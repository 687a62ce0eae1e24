# A prompt has all of its chat

Current.

## The problem

DeepSeek-R1-Distill's template keeps only the last system message, and the gateway writes its guide to tools into the first. So a coding agent paid for a prompt with neither its instructions nor its tools.

That looked like one odd template, which was a wrong guess. Twelve chats in the shapes that agents send were given to the 76 usable templates of llama.cpp's collection. Of the 912 prompts, **244 lacked a message, a call, a tool or a speaker's name**, and nothing said so. Now all 912 are whole, and none that was whole before has changed (`every_real_template_is_given_all_of_a_chat_and_keeps_a_prompt_that_had_all`).

## Finding what is left out

| Option | Gain | Why not |
|---|---|---|
| Search the prompt for each text | No second rendering | Templates trim, quote and cut texts, and "a" is found in any prompt |
| Probe each template once | Nothing for each chat | What is dropped depends on the order of roles, on tools, and on words such as `/system_override` |
| **Render a copy in which each part ends in a number** | Exact for this chat, and names the part | Chosen. It costs one more rendering, which is one more process for a template from a file |

The numbers are plain digits, since `tojson`, `upper` and HTML escaping change anything else. They are at a text's end, since templates cut earlier reasoning off its start on purpose.

## Mending it

Always joining roles would be simplest, but would change the prompts of chats that were served rightly. A refusal would be safe, but would turn 244 of those 912 into errors. So the chat is first given as it came, and then rearranged by more and more steps (`model-import/src/tokenizer/fitting.rs`). The template's own format of calls is given up last. A template that runs out of time ends the search, and a step that changes nothing runs no template.

A later system message moves to the start, and does not become a user's turn in its place. That keeps its authority, and loses its position.

Names are written in only where they tell several users apart. Frameworks put one name on every message as a label, and a model would copy a name that is written before its own words.

The prompt that was made before any check is kept beside the new one, so a keyed retry across the upgrade finds its answer.

## Fields

Unknown fields of messages and tools were passed over, since clients send back all that they add to a response. But `prefix`, `clear_at`, `input_examples` and `defer_loading` change the prompt. Labels are now a list, made from the types of OpenAI's and Anthropic's SDKs, and anything else is refused unless it is null, false or empty. `clear_at` and `input_examples` are obeyed.

## A schema after an open `<think>`

The schema was forced inside the reasoning, which was never closed.

| Option | Gain | Cost |
|---|---|---|
| Let the automaton begin with free reasoning, as vLLM does | The model can think first | It cannot work where `</think>` is a control token. A small `max_tokens` would buy no JSON at all. An earlier release's answer would fit no new automaton, so its retry would fail |
| **Close the reasoning in the prompt** | The layout on which these models answer directly. The steering and the price of the schema are unchanged | No reasoning under a schema |

The first was reasoned about and not built. It would suit a request that asks for reasoning outright, under a template whose tags are text.
