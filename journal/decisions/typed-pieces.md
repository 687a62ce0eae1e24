# An answer's structure is never put back into text

**Current.** It replaces the respelling in [more-families](more-families.md#gpt-osss-chat).

## The problem

Three formats shared one parser of JSON calls. The other two were respelt as its text, and control tokens were spelt out for it. That saved code, but whatever a model quoted could pass for structure ([F57](../bugs/bug-F57-quoted-text-becomes-a-call.md), [F58](../bugs/bug-F58-calls-in-xml.md)).

## The options

None was timed. Each is one pass over an output.

| Option | Gains | Why not |
|---|---|---|
| Respell with characters that no text has | The smallest change | A model can write any character, and a server chooses the output |
| Parse tokens, and not text | No places to keep | The search for stop strings holds text back and cuts inside tokens, and an automaton knows only bytes |
| **Text with marks beside it, and typed pieces out** | The JSON parser, which must agree with the automaton byte for byte, gains one predicate | Chosen |

A mark says that a certain token stands here. Each reader asks for a mark only where the model has that token and is free to write it. Where an automaton forces a call, no mark is asked for, since it may force any spelling. The first version asked for none under any automaton, so one strict tool made quoted text a call again. On `auto` the automaton may now hold a quoted call that the reader leaves as text, which does no harm.

Reasoning ends as it began: if a token opened it, only a token closes it. A model that has Mistral's `[THINK]` in its vocabulary, but is prompted to write `<think>` in text, therefore still works.

The rule that only the first call counts is in `Blocks`, for the two formats that have no automaton.
