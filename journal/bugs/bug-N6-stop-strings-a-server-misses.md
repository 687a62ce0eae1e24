# N6: tokens past a stop string that a server does not see, or ignores (partly open)

**Found by** reasoning, in the design of [ending a run early](../decisions/ending-early.md).

**How it showed.** Tokens were billed past a stop string that named a control token, lay in a token of over 31 bytes, or matched U+FFFD.

**Cause.** The server matched on the spellings in the weights, which have none of those.

**Fix.** The order brings [a rule that the judge applies](bug-B72-stopped-short-and-paid.md). It is made from the gateway's tokenizer, so a server sees every string, and a claim that runs past one is refused.

**What stays open.** A dishonest server can ignore a hang-up, and is paid up to the stop string or the length limit. The gateway rates it as failed.
To the judge, that server looks just like an honest one whose link broke before the permit came, and which has done the work.

| Option, reasoned | Why not |
|---|---|
| The buyer files the hang-up with the judge | It could do so after it has had every token |
| The buyer signs for each further stretch of output | A gateway that is paused or killed then ends every answer, and a retry must find a whole one |

**Tests.** server `a_run_ends_at_the_token_that_completes_a_stop_string_even_one_for_invalid_bytes`; rules `an_order_with_stop_strings_is_claimed_at_the_first_and_no_permit_reaches_past_that`.
gateway `a_server_that_ignores_a_hang_up_is_not_paid_past_it` is expected to fail.
