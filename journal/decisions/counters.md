# A counter in the steering

Current.

## The problem

A bounded string had states for each character. `maxLength: 255` took 46 KB of an order's 64 KiB, and `maxLength: 500`, which pydantic and zod write every day, was refused.

## The machine

A state gets one count. Each entry names an action on it, and the next row's first word holds the bound. That word was free, since no symbol is zero, and so were the entry's top two bits, since no table has over 2^14 words. So words that were compiled without a counter mean the same with one.

| Option | Verdict |
|---|---|
| The count in the top of the header's 32 bits | Not built. 16 bits are too few for a context of 131,072 tokens of up to 31 bytes |
| A routine that knows JSON's escapes | Not built. It would put a grammar under every root for good |
| Actions and bounds in the table, and a state of 64 bits | Chosen. The header had zeros where the high half now lies |

## The compiler

All strings that a text may be in began at one quote, so one count serves them. The regex library does not say which NFA states a DFA state is made of, so each pair of lengths is marked as the end of a pattern of its own.

One bound for a whole string is not enough. Under `^[a-z]+-[0-9]{3}$` a model could spend every character on letters and reach a dead end. So each state has its own bound, the highest count from which the string can still end, found backwards as in Dijkstra's algorithm. That also bans a backslash or a leading byte once no character is left.

Still spelt out in states:

- `minLength` beside a pattern, since a pattern's lengths may have gaps.
- A whole schema in which alternatives give one string lengths that do not nest within the counted ones. Taking the tightest bounds would give valid outputs, but silently rule out others.
- `minItems` and `maxItems`. An item may hold a counted string, so they need a count for each level.

## Figures

`cargo bench -p tollgate-constraints -- MODEL`, with `smollm2@gguf` for before and `smollm2` for after. It was a development build on a very busy machine, and each compile time is one sample.

| | Before | After |
|---|--:|--:|
| `maxLength: 100` | 36,012 bytes, 117 ms | 808 bytes, 0.5 ms |
| `maxLength: 255` | 45,960 bytes, 983 ms | 808 bytes, 0.6 ms |
| `maxLength: 1000000` | refused | 808 bytes, 0.5 ms |
| Steering and drawing a token, where all of the trie lives | 0.69 ms | 1.1 ms |
| The step bound of `steer` | 4.3 million | 7.8 million |
| JSONSchemaBench, all 9,558 | 7,647, or 80.0% | 8,140, or 85.2% |
| Its 1,707 function calls | 99.1% | 99.1% |

The benchmark was run as in [json-grammar](json-grammar.md), and no random output was invalid.

The floor allows 3.4 ms for the steering of a token. `steer` now has more steps than SmolLM2's `sample`, which has 4.6 million.

## Old roots

A root binds the program, so the counter is a second revision of the routines. The revision is the last field of the shape in the weights' first leaf, where old files have a zero. `tiny`, `7b-shape`, `smollm2@gguf`, `gemma3@gguf` and `PATH@legacy` keep the first.

A gateway has no weights, and a party that is given a GGUF file must know which revision its market registered. A field in the manifest would have changed the judge's stored format. The manifest's graph already tells, by the steps of `steer`. A revision that leaves that node alone will need another sign.

## What went wrong

The test that visits every pair of states of the counted and the unrolled automaton seemed to hang. A string with only a minimum counts on to four million, and the test followed it.
