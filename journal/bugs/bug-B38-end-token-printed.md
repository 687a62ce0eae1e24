# B38: an end token was printed

**Found by** an independent test of models and templates.

**How it showed.** With an end token that the model's files do not mark as special, an answer read `{"ok": false}<|EOT|>`, which broke its schema.

**Cause.** Only control tokens had no text.

**Fix.** The model's own stop token is left out where it ends an output: in responses, in an answer's `content`, and in `run` and `answer`. The explorer, which shows an output token by token, still has it.

**Rejected.** Making it a control token, which would change the roots and digests of registered models. And hiding it wherever it is decoded: under `ignore_eos` a server would then see a stop string that the gateway does not.

**Cost.** None.

**Test.** `an_end_token_that_is_no_control_token_is_not_shown`, which failed before.
