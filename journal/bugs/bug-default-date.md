# B90: a template was told that it is 2026-01-01

**Found by** a review of the design.

**How it showed.** Unless a request had `date`, a template that prints today's date printed that one.

**Cause.** The prompt decides the answer's id. With the gateway's own date, a keyed retry after midnight would have got a 422.

**Fix.** The default is today, in UTC. A purchase's nonce does not depend on its prompt, so a retry on another day cannot pay twice, and finds its purchase spent. It then reads the bought prompt from the judge, as a retry across an upgrade does, and lays its own chat out for other days (`crates/gateway/src/openai/other_prompts.rs`).
It tries the day that the claim's age gives, and then the date of earlier releases. Log time stands still in an outage and clocks differ, so it then tries the day after and the 31 before. It skips those if the prompts differ where no date is.

**A fault of the first fix (B160),** found by an independent test of it. A keyed request with several choices was ordered before midnight, and never claimed. Its retry after midnight got a 503, since the log held its own earlier orders for another request's. Orders from before the day began are now no rivals of a chat that depends on the day. `an_order_from_before_a_prompt_changed_is_no_rival` tests the log's part.

**Rejected.**
- Keeping the date in a gateway's books. That would not serve a retry at another gateway.
- Making yesterday's prompt for every request. It doubles the work of all, and serves only a retry within a day.
- Taking any prompt that differs only near its date. A short chat would get another's answer.

**Cost.** Under such a template, a request keeps its chat until it ends, the same `seed` gives another text each day, and cached prefixes are lost at midnight. A streamed retry that overtakes its first try's run across midnight can end in `diverged`, and its next retry gets the paid answer. If log time has stood for over 31 days since a claim, its retry needs `date`.

**Tests.** `a_chat_is_of_today_unless_it_states_a_date`, which was expected to fail before, and `a_chat_with_no_date_is_of_today_and_its_retry_finds_what_it_bought_on_another_day`.
