# B47: smaller faults of settings and tokenizers

**Found by** an independent test that followed the manual as a newcomer, and one of clients. Each was seen once.

| Fault | Cause and fix | Test |
|---|---|---|
| No metric showed that one of a gateway's models had no server | `tollgate_servers` is a sum. `tollgate_unserved_models` counts such models. The gateway stays ready, or a balancer would take its other models away too | `a_model_with_no_server_shows_in_the_metrics_of_a_gateway_that_is_ready` |
| `deploy/server.toml` asked half of the default price | It stated the least. Both lines are now comments | `the_example_of_a_server_asks_the_default_prices` |
| A P-521 key was "not the certificate's" | One message covered loading the key and matching it. The first now names the supported kinds | `a_key_of_an_unsupported_kind_is_not_said_to_be_another_certificates` |
| `TOLLGATE_SERVER_RETIRE=1` was refused | A switch took only `true` and `false`. Every role's now takes the usual words | `a_switch_takes_the_usual_words_for_on_and_off` |
| A misspelt variable was ignored in silence | Nothing looked for them. One with the role's prefix is named at the start. It is no error, since Kubernetes sets `TOLLGATE_SERVER_PORT` for a service called `tollgate-server` | `a_misspelt_variable_is_named` |
| An error in `--config` was plain text in a JSON log | So was every error that ends a role. All now have the log's format | `an_error_at_the_start_is_json_if_the_log_is` |
| `/detokenize` gave the space that SentencePiece adds | It joined the pieces. It now leaves out each space that encoding would add | `detokenize_leaves_out_the_spaces_that_tokenize_adds` |
| A template's `pad_token` was empty | A tokenizer's digest covers only the start and end tokens, so gateways could differ in any other unnoticed. A new model whose template reads one that its folder declares is refused, with what to edit | `files_that_transformers_reads_otherwise_make_no_new_model_but_a_registered_one_still_opens` |

A 503 after `stake --all` is [N10](bug-N10-balance-spent-elsewhere.md). The three faults of `verify` went with [B35](bug-B35-receipts-of-choices.md).
That `ask` needs a directory of `tollgate up` is no fault: its help says that it buys from a local market, and its error says how to start one.
