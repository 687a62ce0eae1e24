# B83 and B85: a prefill lost the system prompt, or its own reasoning

**Found by** an independent test of the fix for [B43](bug-B43-prompts-unlike-the-templates.md), which caused both.

**How it showed.** Under Mistral Nemo's template, a chat with a prefill was bought with no system prompt and no tools. R1-Distill's deleted a prefill's reasoning, and Qwen 3's put an empty block before it.

**Cause.** The wrong guess was that rendering a prefill as a finished message, as `transformers` does, is always safe. Nemo's template writes the system prompt only into a last message of the user's, and others rewrite a finished message's reasoning. The fix had been tested on one made-up template.

**Fix.** That rendering is used only if it keeps all of the prompt for a new message, and all of the prefill. Otherwise, and whenever the prefill has tags of reasoning, the prefill follows that prompt as it is. Tags that the template left at the prompt's end are taken off first, unless the prefill closes them (`crates/model-import/src/tokenizer/prefill.rs`).

**Rejected.** A 400, since these chats worked before.

**Cost.** One more rendering for a chat with a prefill. These prompts differ from those of `transformers`, on purpose.

**Test.** `under_no_real_template_does_a_prefill_lose_any_of_the_chat_or_open_reasoning_twice`, which failed before.
