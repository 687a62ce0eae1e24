# B47: smaller faults of requests, schemas and imports

**Found by** independent tests of the gateway and of models. Each was seen once.

Those of settings and tokenizers are [in another entry](bug-B47-smaller-faults-of-settings.md).

## Fixed

Each test failed before, but for that of the header, which was written with its fix.

| Fault | Cause and fix | Test |
|---|---|---|
| A stop string inside a call's arguments gave `tool_calls` | Any call counted. One that is cut off now gives `stop` | `a_call_that_a_stop_string_cuts_off_is_not_said_to_be_ready` |
| A base that six nested levels share counted as recursion | Every repeated target counted. Now only one that leads back to itself does | `a_base_that_many_nested_levels_share_is_no_recursion` |
| An `id` inside `examples` replaced an anchor | Data was read as schemas, and no longer is | `an_example_defines_no_anchor_though_a_property_of_that_name_may` |
| `/v1/responses` ignored log-probabilities in `include` | The field counted as harmless. That value now gets a 400 | `log_probabilities_that_a_response_would_lack_are_refused` |
| Anthropic's SDK found no request id | It reads `request-id`, which is now sent too | `every_response_has_a_request_id_and_may_be_read_by_any_page` |
| A Gemma with a short window was refused as unlike its original | The float run had no windows, and now has | `a_short_window_does_not_make_a_model_unlike_its_original` |

The first two versions of the last test passed without the fix, on the usual specimen's regular weights. With random ones the divergence was 2.0, of 0.1 allowed.

## Open

No fix was built for these.

| Fault | Why it stays | Test that is expected to fail |
|---|---|---|
| With `parallel_tool_calls: false` and no strict tool, the run goes on past its one call. The rest is billed and hidden | Only an automaton could end it. That would cost every such request steering, and its control tokens | `without_parallel_calls_a_run_ends_at_its_call_though_no_tool_is_strict` |
| `tollgate ask` shows no text, and no reason, if the limit falls inside reasoning | Not reproduced | None. The tests' real markets have no model that reasons |
