# B100 and B101: a structured answer was read as a call that no schema had held

**Found by** an independent test of clients. Both need a model whose calls are bare JSON, as Llama 3's are, and a request with tools and a `response_format`. `630d404a` has both.

**How they showed.**

- B100: with `json_object`, a strict tool whose `account` had to be `savings` was called with `stranger`.
- B101: the model wrote `{"proposal": {"name": "pay", "parameters": {...}}}`, which fitted the format. The buyer got `{"proposal": }`, and a call of `pay` that broke its schema.

**Cause.** The automaton allows either calls or the format's JSON. The parser did not know that, and looked for calls everywhere. And the two branches overlapped, since a call is a JSON object too.

**Fix.** The two now share one rule: such an answer is calls exactly if it begins with a call's lead. A strict tool's must be spelt as the automaton spells it. The parser takes anything else as text, whole. The format's branch loses the texts that begin with a strict tool's lead.

**Rejected.** To take only the opening, `{"name": "`, out of the format's branch would be much smaller. But it would force every object that begins with a name into a call, which is [B31](bug-B31-json-forced-into-a-call.md).

**A wrong guess.** The first test got a 400, as too large. The exact names seemed to blame, but letting any name count as a tool's saved nothing, since the calls' own branch tells them apart.
The test's one tool that was not strict was enough: since [such arguments became free](bug-B34-loose-arguments-garbled.md), following them beside `json_object` had never fitted an order. With the branches apart it does.
Where many such tools do not, they get no branch, since `json_object` allows their calls anyway.

An independent test broke that: the JSON could then go on after a free call, and the parser took a strict call out of it. Whatever follows the calls of such an answer is now text.

**Cost.** Where the format's JSON can begin as a call does, each strict tool takes 5 to 9 KiB of steering. So beside `json_object`, four with names of 18 letters fit, and six get a 400. Other automata are unchanged.

**Tests.** `json_that_begins_as_a_strict_call_is_held_to_its_schema_and_other_json_is_no_call`, and `any_number_of_tools_that_are_not_strict_fit_beside_json_mode`.
