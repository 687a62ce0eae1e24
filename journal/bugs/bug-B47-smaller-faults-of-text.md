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

A stop string [no longer matches inside reasoning](bug-B47-stop-string-in-reasoning.md). `tollgate ask` [now shows reasoning](bug-B102-to-B109-prompts-and-files.md).

## A run went on past its one call

With `parallel_tool_calls: false` and no strict tool, all that followed the call was billed and hidden, and a whole call could end in `length`.

**Fix.** The buyer reads the output as the response does. At the first character past the call's close it sends a permit to end, as for a closed stream. A whole call ends in `tool_calls` wherever its run ends. A model that stops by itself after its call gets no permit.
The first version also called a forced call finished though it broke its schema, which `a_forced_call_that_breaks_its_schema_is_not_said_to_be_finished` caught.

**Rejected.** An automaton, which was first thought the only way: it would cost every such request steering, its control tokens, `stop` and prefills. A hidden stop string: a bare JSON call has no closing tag, and a tag can also close a call of an unknown tool, which is text.

**Cost.** The tokens that are made while the permit travels are still billed, and a dishonest server can ignore it, as it can a hang-up. A one-layer model on a busy host was billed 512 and 634 tokens of 3,000.

**Test.** `without_parallel_calls_a_run_ends_at_its_call_though_no_tool_is_strict`. It replaces one of that name which asked for an automaton.
