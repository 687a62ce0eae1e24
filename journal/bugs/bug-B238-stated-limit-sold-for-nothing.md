# B238: a stated limit that filled the context was sold for nothing

**Found by** an independent test of the fix for [N2](bug-N2-last-credits.md), which caused it.

**How it showed.** Calls at four gateways each stated a `max_tokens` that filled the context, on a balance for one. Three got whole answers at a price of 0.

**Cause.** A server sells a chat with no stated limit for what is left of the balance. It knew such a chat only by a limit that reaches the end of the context.

**Fix.** The request to the server has the field `is_limit_stated`, which a gateway sets. Such a run is claimed at its full price or not at all, like one with any other stated limit.

| Option | Result |
|---|---|
| A bit in the signed order | Reasoned. Parties of 630d404a could not decode it. A signature would add nothing, since a user may always leave its limit out |
| Order one token less than was stated | Reasoned. It changes the answer and its id |
| A field that marks a default limit | Reasoned. Every chat of a buyer that does not know the field would have N2 again |
| **A field that marks a stated limit** | Built. A server that does not know it skips it |

**Cost.** Two bytes in a request. Calls that lose such a race get the 503 of N2's open part, and their server is not paid for them. A buyer of your own that does not set the field is served as if it had stated no limit.

**Tests.** gateway `a_stated_limit_that_fills_the_context_is_never_sold_under_its_price`, and simulator `a_chat_that_states_that_limit_is_turned_down_and_gets_no_answer_for_nothing`.
