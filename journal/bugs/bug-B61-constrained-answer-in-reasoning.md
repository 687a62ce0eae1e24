# B61: a constrained answer came back as reasoning

**Found by** an independent test of clients.

**How it showed.** Under a template that opens `<think>`, an answer to the expression `[\x00-\x7f]{1,20}` ended in `stop` with no content.

**Cause.** The gateway guessed whether an output may reason by asking whether its automaton takes `<think>` and `</think>`. A wide expression does.

**Fix.** The request decides. An output that is constrained from end to end is all content.

**Cost.** An expression that was written to allow a leading `<think>` block now gets that block in its content.

**Test.** `an_output_that_is_held_to_an_expression_is_all_content_even_if_it_could_spell_the_tags`, which failed before.
