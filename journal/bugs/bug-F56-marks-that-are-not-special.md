# F56: with DeepSeek's tokenizers, a message could pose as other turns

**Found by** an independent test of `36a35853`.

**How it showed.** One message that held `<｜Assistant｜>` and `<｜User｜>` became three turns.

**Cause.** Only tokens that the tokenizer calls special were escaped. DeepSeek's marks of turns are not, nor is Qwen's `<tool_response>`.

**Fix.** The *dividers* are the control tokens, and each other never-merged token that the template's source or its prompts for four made-up chats contain (`crates/model-import/src/tokenizer/dividers.rs`). All are escaped, are checked for forgery, and cannot be merged together again from their parts.

**Rejected.**
- Making them control tokens. That changes the tokenizer's digest, and so a registered model's root. `<tool_call>` would also vanish from outputs.
- Escaping every added token. Gemma has thousands, among them runs of spaces and HTML tags, and its prompts would change for nothing.
- Escaping `<think>` in every message. Templates split an assistant's message at it, and a prefill needs the token. Escaping it in none was the first version, and [left a hole](bug-G22-faults-of-the-text-fixes.md).

**Cost.** A chat that spells such a mark has another prompt, and a few more tokens. It is laid out twice, since a retry from before the upgrade must find the answer to its old prompt. A client that writes `<tool_response>` into a user's message by hand now gets text there.

**What is left.** A template whose marks are no tokens at all, such as `User:`, gives the model the same tokens for a turn and for a quotation of one.

**Tests.** `under_no_real_template_does_any_content_change_the_marks_of_a_prompt` puts all of a prompt's own marks into each message, argument, result and description, under each of llama.cpp's templates, with the marks special and not. It failed on `36a35853`, and the script now passes. `a_mark_that_a_template_builds_stays_text_and_a_retry_knows_the_prompt_in_which_it_did_not` covers the retry's prompt.
