# Agents, routing and customers' keys

Current. Decisions made while letting coding agents and resellers use a gateway. Each was reasoned, and none was measured against its alternative.

**Namespaces** become `namespace.name`, since no chat template has them. The reply looks a call up in the request's tools, so a plain tool with a dot in its name stays plain.

**Two exceptions to "honour it or refuse it".** Codex sends every provider a `web_search` for OpenAI's own index, with no way to know that it is missing, so that one form is left out. Claude Code's billing line is dropped from the system prompt, since it would change the first tokens.

**XML calls** are respelt as the fallback's JSON ahead of the one parser, in place of a second parser. Values have no quotes, so the schema says which are strings. No automaton is built for XML: a forced or strict tool uses the fallback format. The format is learnt from Qwen3-Coder's real template, but that model has not been run.

**Sixteen stop strings.** An order's rule keeps four, so the judge's work is unchanged. The gateway finds the others, and ends the run by a permit.

**Sorting by pace** uses the gateway's own sales, since a server's word would be free to lie with. A server with no recent sale comes first, or it would never be measured. `max_price` is for a million tokens, as at OpenRouter: a client that means one token then gets a 400, where the reverse mistake would lift its limit.

**Customers' keys** are read from the books at each request, with no cache that could outlast a revocation. Making them is opt-in, and they end with their maker's secret. At first any key with no limit could make them, and they followed its name. A review found that a thief's keys would then outlast a rotation. The price is that a maker cannot be rotated while it has customers. A rate is counted by the clock's minute, so twice the rate can pass across a minute's end.

**The log line** is written when a request and all its purchases have ended, so a closed stream's line still has its bill. It has the route's pattern and not its path.

**A name belongs to its first key.** A gateway cannot know who was first across its own restarts, so the judge keeps each account's last name with its time, and says in the account's view whether it is the oldest. To refuse a later offer was rejected: a seller whose key was lost, or whose fleet shares a name, would stop selling. Names are for each model, since a fleet has a key for each. Keys that shared a name at the upgrade all own it, so it chooses none of them, as before. The price is that anyone with a bond can sit on a name. Test: `a_name_belongs_to_its_first_key_at_any_gateway_even_while_that_is_away`.

**Open, from a review by reading.** None has a test yet.

- A customer's first request at a gateway waits in one line with made-up keys, which anyone can send.
- A refund of an earlier period's answer adds to this period's room.
