# A template is told that it is 2026-01-01 (open)

**Found by** a review of the design.

**How it shows.** Unless a request has `date`, a template that prints today's date prints that one.

**Cause.** The prompt decides the answer's id. With the gateway's own date, a keyed retry after midnight would get a 422.

**Why it is open.** No fix was built. A date kept in one gateway's books would not serve a retry at another. A retry that finds its key spent could work out the prompt for the day of that answer's claim, and the day before. But the prompt is made before the purchase is looked up, and the chat is then dropped.

**Test.** `a_chat_that_states_no_date_is_of_today` is expected to fail.
