# F57, Q7: text that a model quotes became a call, and reasoning spilt into the answer

**Found by** independent tests of `36a35853`, on scripted models. Q7 was in this journal already.

**How it showed.** gpt-oss quoted a page that held `<tool_call>`, and the client got a shell call. Reasoning that mentioned `</think>` went on as the answer. A call whose recipient lacked `functions.` came back as bare arguments. Reasoning after the answer had begun was dropped, and a stop string matched in a later header. A tool with `{"enum": [1, 2], "default": 1}` got every chat a 400.

**Cause.** The gateway knew the structure from control tokens, wrote it back into the text as tags, and parsed that text again. The second parser could not tell its own tags from the model's.

**The same mistake elsewhere.**
- Ministral's `[TOOL_CALLS]`, and a `</think>` that is a control token, were spelt out into the text too. So their spellings in ordinary tokens were taken for them.
- Qwen's `<tool_call>` is a token with a text, and was only ever looked for as text.
- A control token before a call whose text could stand alone, as in `[CALL][{"name": ...`, was dropped from the format. Any quoted JSON was then a call.
- gpt-oss after a prefill, or with reasoning declined, was not read by headers at all.

**Fix.** [Typed pieces](../decisions/typed-pieces.md). The parsers get text and marks apart, and give out reasoning, text and calls. Nothing is respelt. The search for stop strings has a mode in which only tokens divide messages. A template that fails on a tool gets its defaults as text, and if it still fails, the whole tool as text.

**Cost.** A stop rule has a new variant, which only rules 41 read. An answer can now have several blocks of reasoning. A model that has a token for `<tool_call>`, and spells a real call in pieces, gets text. No such model is known.

**What is left.**
- A model with no token for its calls, such as Llama 3.1 with bare JSON, writes the same tokens for a quoted call and a real one. No reader can tell them apart.
- The search for stop strings still ends tagged reasoning at a `</think>` that is spelt in pieces. A stop string in the rest of that reasoning then ends the run. The judge runs that search, and a tag that is a token with a text would need a third kind of token in its table. That was not built. `a_stop_string_does_not_apply_to_reasoning_that_has_quoted_its_own_end` is expected to fail.

**Tests.** `crates/gateway/src/openai/reply/format_tests.rs` draws answers from each format's own marks, and reads them on the three routes that have structure. `a_tool_on_which_a_template_fails_is_given_to_it_in_another_form` uses OpenAI's real template.
