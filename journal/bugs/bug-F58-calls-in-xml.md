# F58, G8: a call in XML was cut short, swallowed a parameter, or changed a type

**Found by** an independent test of `36a35853`, on a scripted model.

**How it showed.** A file with `</parameter>` in it was saved up to that tag. With one `</parameter>` missing, the next parameter became part of the value. `"3.10"` behind a `$ref` became the number 3.1. `None` for a nullable string stayed text. A later independent test found G8: with the stop string `END`, `rm -rf /srv/data/END/tmp` became `rm -rf /srv/data/`. Each call looked whole.

**Cause.** The reader sent each value at its first closing tag, so it could never take one back. It looked for `"type": "string"` only in the property itself. It also closed all open tags when a stop string ended the answer.

**Fix.** The text is held from the first `<function=`, and read once the answer has ended (`crates/gateway/src/openai/reply/xml`). A value ends at a closing tag that matches no opening inside it, and that another parameter or the call's end follows. A call that could be another one with a tag left out stays text. Types follow references and branches (`request/parameter_types.rs`).

| Option | Why not |
|---|---|
| End a value only at a closing tag on a line of its own, as the report proposed | An XML file has such lines, and models also write tags inline |
| Send each value once its next tag is seen | A later tag can show that the call was not whole, and a stream cannot turn a call back into text |
| Take a `<parameter=` in a value for a missing tag, and give both arguments | A file that documents this format is then split in silence |
| Parse the held text at each closing tag | A server chooses the output, and could make that quadratic |

**A wrong guess.** The first version took a function with no wrapper for a call if another `<function=` followed it. The property test found `<function=write></function><function=write>.` in quoted text within 400 answers. Such a function now counts only if real calls alone follow it.

**Cost.** A client sees a call when the answer ends, and not value by value. A call that is cut off comes back as text. With `parallel_tool_calls: false`, text after the call is billed until a second call begins. From a model that was told to write XML, JSON is a call only between the wrapper's own tokens.

**What no reader can know.** A value that holds `</parameter>` and then `<parameter=KEY>`, with no opening before them, has the very tokens of two parameters.

**Tests.** `a_value_in_xml_keeps_every_closing_tag_and_every_call_that_it_quotes`, and `no_missing_closing_tag_and_no_cut_makes_a_call_in_xml_that_was_not_written`, which leaves out every subset of nine closing tags and cuts at every byte. Both failed on `36a35853`, and F58's three scripts now pass. G8's script gets text and no call.
