# B40: a model's files were read otherwise than `transformers` reads them

**Found by** an independent test of models and templates.

**How it showed.** Special tokens that only `tokenizer_config.json` declares were ignored, so chats were mis-tokenized or could forge turns. A top-level `original_max_position_embeddings`, and `use_sliding_window: false` in a Mistral, gave another model with no word.

**Cause.** Those keys were not read, or were read for the wrong family.

**Fix.** Such a folder is refused by name, with what to change, wherever a model is new: in `operator register`, a new market of `up`, `run` and `perplexity`. So is a `beta_fast` or `beta_slow` of 0.

**Rejected.** Reading the keys rightly, or refusing at every import. Both decide roots, so the servers of a model that is already registered could no longer defend its answers.

**Cost.** Such a model needs its files edited before it is registered.

**What is left.** A model that is already registered keeps its old reading. `tollgate run` says whether one is affected. An `eos_token` that is not marked special is accepted, so a message can still spell it.

**Test.** `files_that_transformers_reads_otherwise_make_no_new_model_but_a_registered_one_still_opens`. The check that it calls did not exist before.
Expected to fail: `a_registered_model_is_read_as_transformers_reads_it`.
