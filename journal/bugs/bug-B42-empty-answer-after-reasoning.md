# B42: a paid answer was empty, by way of its reasoning

**Found by** independent tests of the gateway and of templates.

**How it showed.** With a strict tool on `auto`, a model that mentioned `<tool_call>` while it reasoned was ended there, with no content. And under `[INST]...[/INST]`, a message that ended in `<think>` got its whole answer as reasoning.

**Cause.** The automaton knew nothing of reasoning. And whether the prompt opens the reasoning was read from its text without the control tokens, so the end of the user's turn was not seen.

**Fix.** The automaton lets a leading block of reasoning pass freely, also one that the template has opened. That is now decided once, when the prompt is tokenized, and only from the text after its last control token. The automaton and the parser are both told.

**Cost.** Fifteen more rows of steering, which [B31](bug-B31-json-forced-into-a-call.md) counts in.

**Tests.** `reasoning_may_speak_of_a_call` and `a_tag_at_the_end_of_a_users_turn_opens_no_reasoning`.
