# Calls with other keys than their format

Current.

## The problem

Llama 3's template writes a call as `{"name": ..., "parameters": ...}`. Its models are reported to open with `"type": "function"`, or to say `arguments`. Under a scripted model such a call came back as text, and no tool ran.

## Options

| Option | Gain | Why not |
|---|---|---|
| More spellings of the lead, in the parser and the automaton | Such a call streams, and a strict one is held | Each spelling takes a row a byte, in every order with a strict tool. No lead can have the name after the arguments |
| Read any JSON object with a tool's name as a call | Short | A tool's quoted definition would be run, and a strict tool could get invalid arguments |
| **Hold an object while its keys are a call's, and read it at its end** | Any order and nesting, and no change of steering | Chosen. Such a call does not stream |

No automaton has held such a call. So the gateway spells it in the format's own way, and runs the order's automaton over that. A strict tool's call that fails stays text, as it did before.

The object is released at its first unknown key, so ordinary JSON in an answer is not held back for long. Text that one attempt has read begins no other, or nested objects would take quadratic time.

## Tests

`a_call_may_have_other_keys_than_its_format_and_other_objects_stay_text` and `a_strict_call_with_other_keys_is_delivered_only_if_it_fits_its_schema`.
