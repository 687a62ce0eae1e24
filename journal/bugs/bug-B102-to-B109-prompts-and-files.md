# B102 to B109: more prompts and files that were misread

**Found by** an independent test of clients and models. B102 and half of B104 came from earlier fixes. `630d404a` has the rest.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| B102 | "What does [INST] mean? Answer in <20 words." got a 400, as a forgery | The decoy was made from the chat before escaping, so it kept a control token that the prompt did not | The decoy is made from the escaped chat, with its quoted tokens broken | `a_message_may_quote_a_control_token_that_its_template_does_not_write` |
| B103 | A folder whose turn mark was declared in any of five other ways was registered, and its chats had no marks | Only two keys of one file were held against `tokenizer.json` | All three files are. A token with a role, such as the padding, counts only if a template writes it, since any ordinary token may be given one | `files_that_transformers_reads_otherwise_make_no_new_model_but_a_registered_one_still_opens` |
| B104 | An empty prefill dropped "thinking off", and the message's own reasoning | Empty content was never laid out as a message, for fear of trimming the turn's header | It is, and is not trimmed | `an_empty_prefill_keeps_the_reasoning_that_the_template_writes_before_it` |
| B105 | Under Llama 3.1's template, a turn of two calls was delivered, and refused when it came back as history | That template takes one call a turn | If a template refuses such a chat, each call gets a turn, with its result after it | `a_turn_of_two_calls_can_be_written_as_two_turns_that_each_have_their_result` |
| B106 | Pydantic AI sent the model's reasoning back as the user's words | It takes a block with an empty signature for another provider's | The signature is `unsigned` | `thinking_has_a_signature_that_no_client_takes_for_none` |
| B107 | An end token that only a GGUF file's `eos_token_ids` named ended nothing: 200 tokens were billed for 1 | The key counted as harmless | Such a file is not registered. To read the list would change the tokenizer of a model that already is | `an_end_token_that_only_ollamas_list_names_makes_no_new_model` |
| B108 | `^(?!_)[a-z]+$\|^_id$` did not match `_id`, so an answer broke its `patternProperties` | A leading look-ahead was split off, and so bound every alternative | Such a pattern gets a 400. A string's patterns are a conjunction, which cannot state it | `a_look_ahead_is_never_applied_to_another_alternative_than_its_own` |
| B109 | `ask --save-receipt user.key` destroyed the key | Any file was overwritten | Only an empty file, a receipt or a step proof is, and `ask` looks before it buys | `evidence_replaces_only_other_evidence` |

B102's first fix passed over escaped tokens in both prompts. An independent test then showed that a template which deletes a quoted token leaves its escape on the end of the turn, which became text.
That chat is now refused: `a_quoted_token_that_the_template_deletes_does_not_make_text_of_the_turns_end`.

The script of B108 expected an answer, so its copy accepts the refusal too.

`ask` also printed nothing of an answer that ended inside its reasoning. It now shows reasoning on stderr, and says that the limit fell there. It refuses a temperature that is no number, and names the answer if its receipt cannot be saved.
Those three have no test of the project's own. The first was checked with the finder's script.

## Open

**A strict tool bans tokens of over 31 bytes from free text.** A model stores no spelling for them, so no automaton can allow them. SmolLM2 has 54, such as deep indents. To store them would change every model's root, and no fix was built. `free_text_beside_a_strict_tool_may_have_a_token_of_any_length` is expected to fail.
