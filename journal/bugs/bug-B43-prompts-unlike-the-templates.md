# B43: prompts differed from the template's

**Found by** an independent test of models and templates.

**How it showed.** A prefilled answer landed inside `<think>`. An assistant's earlier reasoning was accepted and dropped. A chat got a start token that its template does not write.

**Cause.** Three shortcuts in laying out a chat.

**Fix.** A message that is to be continued is rendered as a message, and the prompt is cut after its content. That alone caused [B83 and B85](bug-B83-prefill-loses-text.md). Reasoning reaches the template from all three APIs, under both of its names. A folder's chat has a start token only if its template writes one. A GGUF file's keeps it, as in llama.cpp. No root or digest changed.

**Retries across the upgrade.** Another prompt means another id, and so a 422 for a keyed retry. So the gateway also works out the prompt that earlier releases made (`crates/model-import/src/tokenizer/earlier.rs`), and takes an answer to exactly that.

**Rejected.** Taking any earlier answer under the same key. A key that was reused for another chat would get that chat's answer.

**Cost.** A chat with reasoning, a prefill, a long integer or tools in a format of control tokens is rendered and tokenized twice. Reasoning that a template keeps is paid for as prompt.

**Tests.** `a_prefilled_answer_is_laid_out_as_a_message_and_not_as_reasoning`, `earlier_reasoning_and_long_integers_reach_the_template` and `a_folders_chat_has_a_start_token_only_if_its_template_writes_one`. `a_retry_gets_the_answer_to_the_prompt_that_an_earlier_release_made_of_its_chat` covers the upgrade. One older test expected the added start token, and now expects none.
