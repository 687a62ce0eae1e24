# N3: with no length limit, a short answer passes for a whole one (partly open)

**Found by** [the sixteenth check](../runs/sixteenth-check.md), and in the designs of [sharing a balance](../decisions/sharing-a-balance.md) and [the upgrade](../decisions/upgrade-from-the-oldest.md).

**How it shows.** With no `max_tokens`, an `Idempotency-Key` that is reused with other stop strings gets the earlier answer, marked `length`, and not a 422. An answer can also end in `length` while another
call holds credits that it will not use. Across an upgrade, a key that is reused with another schema gets the old answer if that fits.

**Cause.** A claim does not say why it ended early, and a retry must take one that ended at the last credit.

**Fix,** of the first case. A gateway notes that a keyed answer with no limit has ended at a stop string, as it does for a hang-up. That costs a flushed file for each such answer.
I rejected putting the stop strings in the id, since a retry across the upgrade would then have to look for two ids.

**Second fix,** for a gateway with other books. The salt of a keyed purchase now covers its stop strings and its number of choices, and so its id does. The objection above had lapsed: an earlier release's purchases have other nonces, so they can keep their salts.
A request with one choice and no stop string keeps its salt too.

**What stays open.** An earlier release's claim holds nothing of its stop strings, and its schema only as that release compiled it. A true retry and a reused key then show a gateway the same claim, and the retry must get it.
An answer that ends in `length` while another call holds the credits says so, and is [N2](bug-N2-last-credits.md)'s subject.

**Tests.** gateway `a_key_that_is_reused_without_its_stop_string_is_refused_even_with_no_length_limit` and `a_gateway_with_other_books_refuses_a_key_that_is_reused_without_its_stop_string`.
`a_key_of_an_earlier_release_that_is_reused_without_its_stop_string_is_refused` is expected to fail.
