# N6: tokens past a stop string that a server does not see, or ignores (partly open)

**Found by** reasoning, in the design of [ending a run early](ending-early.md).

**How it showed.** Tokens were billed past a stop string that named a control token, lay in a token of over 31 bytes, or matched U+FFFD.

**Cause.** The server matched on the spellings in the weights, which have none of those.

**Fix.** The server [runs the gateway's own search](bug-B8-stall-at-a-stop-string.md), on the model's tokenizer.

**What stays open.** A dishonest server can ignore a stop string or a hang-up, and is paid up to the length limit. The gateway rates it as failed. To refuse such a claim, the judge would
need the text of every token in it. A stop rule in the VM would change every model's root. I built neither.

**Tests.** server `a_run_ends_at_the_token_that_completes_a_stop_string_even_one_for_invalid_bytes`. gateway `a_server_that_ignores_a_stop_string_is_not_paid_past_it` is expected to fail.
