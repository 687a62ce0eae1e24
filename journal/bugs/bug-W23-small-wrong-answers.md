# W23: answers that did not fit, settings that were ignored, and a wrong server's name

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `0.9403315647482273` came back with another last digit | `serde_json` read it as the next float | Its feature `float_roundtrip` | steering `a_constant_of_sixteen_digits` |
| A constant of 30 digits came back as a float | It is read as the nearest float | Refused | steering `a_schema_that_would_be_misread` |
| A `$ref` under an inner `$id`, or with `%20`, gave another definition | Both were taken literally | Refused | The same |
| `Hello\x04\|Bye` gave "Hello" and `stop` | A run stops where its model cannot spell on | The gateway runs the automaton, and says `length` | gateway `a_constrained_answer_that_stops_short` |
| `"stop": "<\|im_start\|>"` did nothing | A control token decodes to no text | It becomes a stop token | gateway `a_stop_string_that_is_a_control_token` |
| `"guided_json": {}` got prose | Any empty field was taken for a default | Only a few named ones are | gateway `a_setting_that_cannot_be_honoured` |
| A flipped bit in a cached download gave another root | Only its length was checked | It is hashed on each use | catalog `a_download_with_a_flipped_bit` |
| A response named a server that had passed on another's receipt | A receipt names no server | The judge is asked if there may have been two orders | gateway `a_purchase_names_the_server_that_claimed_it` |
| `echo` dropped control tokens, and `text_offset` counted bytes of a character | Both came from decoding each token | The prompt comes back as sent, and tokens are found in it | gateway `echo_gives_the_prompt_as_it_came` |

**Found by** the first survey's review of the buyer's path.

**Cost.** A purchase that has a key, or that has turned to a second server, makes one more query. Opening `smollm2` or `gemma3` hashes its file. An unknown field that is `{}` or `[]`
is now a 400.

## An independent review

It held. The first checks of `stop`, `guided_json` and `echo` passed on a real gateway, and the test of sixteen digits passes with the feature.
By reading, a server cannot make the new offsets panic, since log-probabilities of other tokens than those wanted are dropped.
