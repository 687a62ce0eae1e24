# B31: JSON in an ordinary answer was forced into a call

**Found by** an independent test of the gateway.

**How it showed.** Under a template that writes calls as Llama 3 does, with a strict tool on `auto`, `A user: {"name": "Alice"}` became `A user: ` and a call of the tool. An agent framework ran it.

**Cause.** The automaton committed to a call after the first word of the format, here `{"name":`. The gateway's parser commits only after the whole *lead*: the opening, a tool's name, the middle and a brace. Two rules decided one question.

**Fix.** The automaton now follows the parser's rule (`crates/constraints/src/calls/`). It allows any byte until a strict tool's whole lead has been written, holds the arguments, and is then free again. Both ignore ASCII white space within a lead, and none within its first word. Text after a call, which used to be cut off, is now delivered.

A state that allows any byte takes a whole row of the table, so the leads of many tools do not fit 64 KiB. Then the automaton keeps a cheaper watch, which still starts no call. With a tag it commits after the whole opening. With bare JSON it follows a name only until that is unlike the other tools' names.

**Rejected.**
- Committing after the tool's name. A model that lists its tools writes `{"name": "drop", "description":`.
- Only the exact watch, and a 400 where it does not fit. Agents with a dozen strict tools would have stopped working.
- Rows that allow only likely bytes. They would still push a model towards the call.

**Retries across the upgrade.** The words changed, and with them the answer's id. A gateway already held an *unsalted* earlier answer against a retry's automaton. Doing that for every salted answer would have let a reused key pass with another schema. So an automaton that this release compiles otherwise ends in one marker word, and only a marked retry takes an unmarked answer. A first version ignored, for every answer that was cut short, whether the two automata could end there. An older test showed that this let `[a-c]*` take the answer to `[a-c]{400}`, so it is limited to marked retries.

**Cost.** More steering, which costs a prompt token for each 128 bytes. These are KiB, for strict tools of two strings each. The exact watch fitted up to eight, and 71 tools were accepted before and after.

| Tools | 1 | 3 | 5 | 10 | 20 |
|---|---|---|---|---|---|
| Before, with a tag | 4 | 6 | 8 | 12 | 14 |
| After, with a tag | 14 | 26 | 40 | 18 | 19 |
| Before, bare JSON | 3 | 5 | 7 | 12 | 13 |
| After, bare JSON | 11 | 24 | 38 | 19 | 30 |

**What is left.** No automaton lets a model write a control token but its end. `gemma3`, whose chats end at a new line, does not end there under any automaton.

**Tests.** `a_strict_tool_on_auto_changes_an_answer_only_if_that_calls_it_with_invalid_arguments` holds the automaton against the parser on 24,000 seeded answers in four formats. It, `json_in_an_ordinary_answer_is_not_forced_into_a_call` and `among_many_strict_tools_every_call_is_still_held_and_other_json_is_still_free` failed before. `a_retry_with_a_strict_tool_gets_the_salted_answer_that_an_earlier_automaton_steered` covers the upgrade.
