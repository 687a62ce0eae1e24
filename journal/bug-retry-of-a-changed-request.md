# A retry across the upgrade misreported its usage, or is refused

**Found by** an independent test of the fixes for [B43](bug-B43-prompts-unlike-the-templates.md) and [B34](bug-B34-loose-arguments-garbled.md), which caused these.

**Fixed.** A prefilled chat's retry got its old answer, with `prompt_tokens` of 42 where 23 were bought. The response counted the new prompt. It now counts the earlier one if that answer is found. The assertion on usage in `a_retry_gets_the_answer_to_the_prompt_that_an_earlier_release_made_of_its_chat` failed before.

**Open.** A schema that fitted only with less nesting gets a 400, even on the retry of a purchase that was paid for. It pays once, and the answer can be read by its id. The schema is compiled before the purchase is looked up, and with no new automaton there is nothing to hold the old answer against. No fix was built. There is no test, since only the earlier release's compiler can make that purchase.
