# B34: one strict tool garbled the arguments of the others

**Found by** an independent test of the gateway.

**How it showed.** Beside an unrelated strict tool, `{"order": {"lines": [{"sku": "A1"}]}}` became `{"order": {"lines": []}}`. A `response_format` beside tools did the same.

**Cause.** A tool that is not strict was held to `{"type": "object"}`, whose values nest two deep, or one deep in a large automaton.

**Fix.** Such arguments may now be any bytes. Where the automaton needs to know their end, it counts brackets to a depth of eight, and past that goes on as free text. See [B31](bug-B31-json-forced-into-a-call.md).

The same loss hid in the compiler: a schema that was too large silently got less recursion, and values with no schema got one level. It now gets a 400.

**Rejected.** Holding such a tool to its own schema. That fixes the order of its keys, refuses keywords that the request never asked to enforce, and takes room from the strict tools.

**Cost.** A schema that fitted only with less nesting, such as one with several values that have no schema, is now refused. So is its retry across the upgrade, whose answer stays readable by its id.

**The rest, now fixed.** In a bare JSON format with many tools, a strict tool's whole call that was quoted inside another tool's arguments was held to its schema. Following each free tool's name takes a row for each byte, which does not fit an order's 64 KiB.

The automaton now follows no free name. Any name that leaves the strict tools' names takes one shared path to free arguments, so 127 free tools fit beside a strict one. The gateway reads by the same rule: a call of an unknown tool is text, with all that it quotes. Such automata end in a second edition word, so that a retry knows an earlier release's answer.

Rejected: a 400 wherever the exact automaton does not fit. That is one line, but would refuse a Llama agent with one strict tool and a dozen others, which had nearly always been served rightly. Brackets are still counted only to a depth of eight.

That widened one corner. Where a format is an untagged list, the automaton takes the text between two calls for an opening wherever that stands, and the gateway did so only after a call. A strict call that was quoted after such a stray opening was delivered without having been held. The gateway now follows the automaton there too, and `a_call_that_is_quoted_after_a_stray_separator_stays_text` failed before.

**Tests.** `the_arguments_of_a_tool_that_is_not_strict_are_free_beside_a_strict_one_or_a_format` and `a_schema_that_would_fit_only_with_less_nesting_is_refused`. Both failed before, and so did `among_many_strict_tools_a_call_may_be_quoted_in_free_arguments`.
