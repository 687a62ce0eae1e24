# B41: calls and reasoning vanished where their marks are control tokens

**Found by** an independent test of models and templates.

**How it showed.** `[TOOL_CALLS]f[ARGS]{}` came back as the content `f{}`, and `<think>R</think>A` as `RA`.

**Cause.** The parsers read text from which control tokens were gone. So a format that has no other mark was given up for the fallback.

**Fix.** Those control tokens that are tags of reasoning, or part of the call's format, are spelt out for the parsers, each at its place (`crates/gateway/src/openai/reply/marks.rs`). Mistral's `[THINK]` counts as `<think>`. Such a template now lays out the tools itself.

**Rejected.** Passing the names through the search for stop strings as text. A stop string such as `>` would then match where no server sees it.

**Cost.** The prompt of such a chat changed; see [B43](bug-B43-prompts-unlike-the-templates.md). A retry across the upgrade gets its old answer, but a call in that is in the fallback's format, and comes back as text.

**What is left.** No automaton lets a model write a control token. So with a forced or strict tool such a model keeps the fallback, and cannot reason. Changing that would change the model's root. `free_text_beside_a_strict_tool_may_have_a_control_token` is expected to fail.

**Tests.** `reasoning_is_found_between_control_tokens` and `a_call_is_found_after_a_control_token`. Both failed before.
