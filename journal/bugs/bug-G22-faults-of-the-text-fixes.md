# G22: faults in the first fixes of F56 to F58

**Found by** an independent test of `5a9071dc`, on scripted models under real templates. Each has a script. Twelve now pass. The two that mix both releases in one market no longer start, since the rules have a new version.

| How it showed | New? | Cause | Fix |
|---|---|---|---|
| A sound XML call swallowed the next, which lacked a `<parameter=` | Yes | A stray `</parameter>` was taken to end the first call's value. Only missing *closing* tags had been tried | A value is never extended across another call's start. A lone `</parameter>` on its own line makes the call text if it lacks a parameter |
| One tool's schema held a gateway's thread for minutes | Yes | References were remembered by their spelling, and percent-encoding gives one target thousands | They are remembered by their target |
| No call was read under Seed-OSS's template | Yes | The wrapper was taken to be `<tool_call>` | It is learnt from the template |
| A stop string did not apply after a reserved token in gpt-oss's answer | Yes | The search began a header at any control token, and the reader at five | Both use one list |
| A stop string ended reasoning that had quoted `</think>` | In part | The search knew the tag only as text | [F57](bug-F57-quoted-text-becomes-a-call.md) |
| One strict tool made quoted text a call of another | No | No mark was asked for under any automaton | It is, wherever text is free |
| `</think>` in a tool's result became the token | No | It was exempt in every role | It is exempt only in the assistant's and the system's messages |
| A value was cut at a line that showed two parameters | No | An opening tag within a line was not counted, and its closing tag was | A pair on one line is counted |
| A string under `patternProperties` became a number | No | Not read | Read |
| `stop: ["<\|im_end\|>"]` lost a call with no wrapper | Yes | Any stop string counted as a possible cut | One that names the model's own end does not |
| A call in JSON from a model that calls in XML became text | Yes | It had been dropped with the respelling | It counts between the wrapper's tokens |
| An extra `}` after gpt-oss's arguments spoilt them (a lead) | Yes | All of the message was passed on | They end at their own brace |
| A rolling restart split the replicas | Yes | A stop rule had a new variant under rules 40 | Rules 41 ship with it |

One more find stays as it is. A retry of an answer that `36a35853` ended at a stop string inside a header gets its old id and text, and pays once. It now says `length`, and not `stop`. That answer was cut short, so the new reason is the true one.

**Tests** are in `crates/gateway/src/openai/reply/format_tests.rs` and `request/parameter_types.rs`.
