# F57, Q7: text that a model quotes became a call, and reasoning spilt into the answer

**Found by** independent tests of `36a35853`, on scripted models. Q7 was in this journal already.

**How it showed.** gpt-oss quoted a page that held `<tool_call>`, and the client got a shell call. Reasoning that mentioned `</think>` went on as the answer. A call whose recipient lacked `functions.` came back as bare arguments. Reasoning after the answer had begun was dropped, and a stop string matched in a later header. A tool with `{"enum": [1, 2], "default": 1}` got every chat a 400.

**Cause.** The gateway knew the structure from control tokens, wrote it back into the text as tags, and parsed that text again. The second parser could not tell its own tags from the model's.

**The same mistake elsewhere.**
- Ministral's `[TOOL_CALLS]`, and a `</think>` that is a control token, were spelt out into the text too. So their spellings in ordinary tokens were taken for them.
- Qwen's `<tool_call>` is a token with a text, and was only ever looked for as text.
- A control token before a call whose text could stand alone, as in `[CALL][{"name": ...`, was dropped from the format. Any quoted JSON was then a call.
- gpt-oss after a prefill, or with reasoning declined, was not read by headers at all.

**Fix.** [Typed pieces](../decisions/typed-pieces.md). The parsers get text and marks apart, and give out reasoning, text and calls. Nothing is respelt. The search for stop strings has a mode in which only tokens divide messages, and one in which only a token ends reasoning. A template that fails on a tool gets its defaults as text, and if it still fails, the whole tool as text.

**Cost.** A stop rule has two new variants, which only rules 41 read. An answer can now have several blocks of reasoning. A model that has a token for `<tool_call>`, and spells a real call in pieces, gets text. No such model is known.

**What is left.** A model with no token for its calls, such as Llama 3.1 with bare JSON, writes the same tokens for a quoted call and a real one. No reader can tell them apart.

**A wrong guess.** The search for stop strings seemed to need a third kind of token for a `</think>` that has a text. It does not: the table keeps every byte that a tag could cover, so a token whose whole spelling is the tag is that tag's token.

**A Codex session that could not resume** was reported with these. Codex 0.183 was run against a mock with a small context. It compacts its history only near the window that it believes the model has, and for an unknown model that is far too large. Once a request was too long, four resumes of four failed, whether the refusal was a 400 or a `response.failed` event. So the guess that the gateway's 400 was the cause was wrong. With `model_context_window` set, eight turns of eight passed. A session that was already stuck went on too. The recipe now sets it.

**Tests.** `crates/gateway/src/openai/reply/format_tests.rs` draws answers from each format's own marks, and reads them on the three routes that have structure. `a_tool_on_which_a_template_fails_is_given_to_it_in_another_form` uses OpenAI's real template. All of these failed on `36a35853`, and the four scripts now pass.
