# N3: with no length limit, a short answer passes for a whole one (partly open)

**Found by** [the sixteenth check](sixteenth-check.md), and in the designs of [sharing a balance](sharing-a-balance.md) and [the upgrade](upgrade-from-the-oldest.md).

**How it shows.** With no `max_tokens`, an `Idempotency-Key` that is reused with other stop strings gets the earlier answer, marked `length`, and not a 422. An answer can also end in `length` while another
call holds credits that it will not use. Across an upgrade, a key that is reused with another schema gets the old answer if that fits.

**Cause.** A claim does not say why it ended early, and a retry must take one that ended at the last credit.

**Fix,** of the first case. A gateway notes that a keyed answer with no limit has ended at a stop string, as it does for a hang-up. That costs a flushed file for each such answer.
I rejected putting the stop strings in the id, since a retry across the upgrade would then have to look for two ids.

**What stays open.** The log of purchases now [knows the stop strings too](bug-B111-to-B117-hang-ups-and-reused-keys.md), from before the order and for good. So the first case is left only at a gateway with other books. No fix was tried for the other two cases.

**Tests.** gateway `a_key_that_is_reused_without_its_stop_string_is_refused_even_with_no_length_limit`. `a_gateway_with_other_books_refuses_a_key_that_is_reused_without_its_stop_string` is expected to fail.
