# B34: one strict tool garbled the arguments of the others

**Found by** an independent test of the gateway.

**How it showed.** Beside an unrelated strict tool, `{"order": {"lines": [{"sku": "A1"}]}}` became `{"order": {"lines": []}}`. A `response_format` beside tools did the same.

**Cause.** A tool that is not strict was held to `{"type": "object"}`, whose values nest two deep, or one deep in a large automaton.

**Fix.** Such arguments may now be any bytes. Where the automaton needs to know their end, it counts brackets to a depth of eight, and past that goes on as free text. See [B31](bug-B31-json-forced-into-a-call.md).

The same loss hid in the compiler: a schema that was too large silently got less recursion, and values with no schema got one level. It now gets a 400.

**Rejected.** Holding such a tool to its own schema. That fixes the order of its keys, refuses keywords that the request never asked to enforce, and takes room from the strict tools.

**Cost.** A schema that fitted only with less nesting, such as one with several values that have no schema, is now refused. So is its retry across the upgrade, whose answer stays readable by its id.

**What is left.** In a bare JSON format with many strict tools, a strict tool's whole call that is quoted inside another tool's arguments is held to its schema. Telling the two apart takes a row for each byte of each name, which does not fit an order's 64 KiB. `among_many_strict_tools_a_call_may_be_quoted_in_free_arguments` is expected to fail.

**Tests.** `the_arguments_of_a_tool_that_is_not_strict_are_free_beside_a_strict_one_or_a_format` and `a_schema_that_would_fit_only_with_less_nesting_is_refused`. Both failed before.
