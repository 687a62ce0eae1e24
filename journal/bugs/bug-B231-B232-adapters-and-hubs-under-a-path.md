# B231 and B232: an adapter was ignored, and a hub under a path failed

**Found by** an independent test of models, as leads from reading. Both repeated in a test.

| Id | How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|---|
| B231 | A folder with `adapter_config.json` beside its weights was sold as the base model, where `transformers` adds the adapter | Nothing looked for the file | A new model with it is refused, as in [B40](bug-B40-files-read-otherwise.md). A registered one still opens | `files_that_transformers_reads_otherwise_make_no_new_model_but_a_registered_one_still_opens` |
| B232 | With a path in `HF_ENDPOINT`, every download ended in a 404 | A redirect to `/...` was appended to the endpoint, path and all | It is appended to the endpoint's origin. One to `//...` names another host, and is not followed | `a_hub_that_is_served_under_a_path_may_redirect_to_itself` |

**Cost.** None.
