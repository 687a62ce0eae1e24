# A retry across the upgrade misreported its usage, or is refused

**Found by** an independent test of the fixes for [B43](bug-B43-prompts-unlike-the-templates.md) and [B34](bug-B34-loose-arguments-garbled.md), which caused these.

**Fixed.** A prefilled chat's retry got its old answer, with `prompt_tokens` of 42 where 23 were bought. The response counted the new prompt. It now counts the earlier one if that answer is found. The assertion on usage in `a_retry_gets_the_answer_to_the_prompt_that_an_earlier_release_made_of_its_chat` failed before.

**Fixed (B89).** A schema that fitted only with less nesting got a 400, even on the retry of a purchase that was paid for, since it was compiled before the purchase was looked up.
Such a request is now compiled again as the earlier release would have, if it inherits one of that release's purchases. That automaton serves only to know the old answer, and a new request still gets the 400.
So the refusal of a keyed request's schema now waits for a read of the judge. The test is `a_retry_gets_an_earlier_answer_though_its_schema_is_now_too_large`.
