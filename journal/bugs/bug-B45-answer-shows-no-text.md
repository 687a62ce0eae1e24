# B45: `answer --key` showed no text for a model with a `--name`

**Found by** an independent test that followed the manual as a newcomer.

**How it showed.** A model was registered as `micro-v2`. Its buyer got no prompt, no output and no reason from `tollgate answer`, though the model was on the machine.

**Cause.** The registered name was taken for the model's source, and the error from looking for it was dropped.

**Fix.** `answer` takes `--model`, as `verify` does. If it has the tokens and no tokenizer, or the wrong one, it says why, and names that flag. With `--json` the reason is `undecoded`.

**Test.** `the_text_of_a_model_that_is_not_found_by_its_name_is_shown_once_it_is_named`.
