# JSON's grammar: every spelling, bounded numbers, and real schemas

Current.

## The problem

Outside trials on SmolLM2 found two wrong answers under default settings.

- Asked to copy `{"city": "Z\u00fcrich"}` under a schema, the model wrote `Z\n\n` and the response said `stop`. The grammar allowed a backslash and seven short escapes, but not `\u`. The model took the backslash, and was then forced into the likeliest escape that was left. The text was valid, so no check of validity could see it.
- Asked for pi as an integer, it wrote digits until `max_tokens`. The point was banned, digits were not, and `[0-9]*` has no end.

Besides, 33% of the 9,558 schemas of JSONSchemaBench compiled, and zod's plain integer did not.

## What an automaton costs

An order has room for 16,384 words, and a state costs one word for each class of bytes that leaves it. A DFA has no stack, so every string and number of a schema has its own copy of its states.
The fixes therefore cost room: `\uXXXX` with surrogate pairs is about ten more states for each string, and a bounded number has a state for each digit.

| Option | Verdict |
|---|---|
| Add `\u` and `{1,20}` to the regular expression | Not built. By count, a character of a `maxLength` would take twice its old 190 bytes or more, so lengths of 200 that compiled would be refused. A regular expression also spells a list's item twice at each level, and cannot intersect a `pattern` with a length |
| No backslash at all in a string with a `maxLength` | Not built. Nothing could begin and not end, but the model could no longer write a quote or a new line |
| Build an NFA backwards, from each piece's continuation | Chosen |

With that, three things won room back.

- Bytes that no state tells apart share a class, wherever they lie. The regex library joins only neighbours.
- If the exact automaton is too large, a `\u` escape rounds the count of characters up to a multiple of 8 or 16, so that neighbouring counts share its states. That only ever shortens a string, and a `maxLength` of 255 still fits.
- Recursion, the depth of a value with no schema, and the count of decimals go down a ladder of four rungs until the automaton fits. The digits before the point never do, since cutting those changes a value tenfold. One deadline covers all rungs, so a slow machine refuses and never picks another rung, which would make a retry another order.

An exponent is allowed only where the range is open on that side of zero. Allowing just negative exponents under a maximum looked harmless, but it turns `1e2` into `1e-2`: the first bug again.

## `oneOf`

An automaton cannot test its output against a second schema. But it writes only named properties, so it is enough that what it writes for one case fails the others: by type, by constant, by a property that it leaves out, or by one that differs. Where none of those holds, the schema is refused. Dropping that case in silence would also give only valid outputs, but the model could not say what it meant.

## Figures

`cargo run -p tollgate-constraints --example acceptance -- FOLDER...` compiles each schema, walks 20 random outputs, and holds them against the `jsonschema` crate with formats asserted.

| JSONSchemaBench | Before | After |
|---|--:|--:|
| All 9,558 | 33% | 80.0%, which is 7,647 |
| Function calls, 1,707 | 87% | 99.1% |

1,584 of the refusals are for size, which counters in the steering would cure for long strings. Nine schemas that compiled before are now too large.
One schema has outputs that the validator rejects: it reads `\<` in a pattern as the start of a word, as Rust does, where ECMAScript reads `<`.

An object of four plain properties grew from 2 KiB to 4, and `json_object` from 5 KiB to 24, since it has seven numbers. That is the price of 150 more prompt tokens.

The gateway's time before it orders, on a busy machine and a development build: 1.3 ms for a plain chat, 4.8 ms with four properties, 9 ms with five forced tools, 14 ms for `json_object`, and 410 ms for a `maxLength` of 255, which tries two rungs.

## What the tests found

- The property test failed on its sixth random schema. A shape that still listed `not: {"type": "null"}` was found to differ from null already, so null was never taken out.
- 21 schemas of the benchmark had invalid outputs at first, all through `\s`: the regex library's has Unicode's spaces, and the validator's has others. The characters in doubt now fit neither `\s` nor `\S`.
