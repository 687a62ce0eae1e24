# B45: `/detokenize` dropped control tokens

**Found by** an independent test of models and templates.

**How it showed.** `<|im_start|>user` came back from `/tokenize` and `/detokenize` as `user`.

**Cause.** The route used the decoder of answers, in which a control token has no text. Log-probabilities did too, and so gave every such token an empty name.

**Fix.** Both spell a control token out.

**Cost.** The text now begins with the start token, for a model that has one.

**Tests.** `detokenize_spells_control_tokens_out`, which failed before, and `a_control_token_has_its_name_in_log_probabilities`.
