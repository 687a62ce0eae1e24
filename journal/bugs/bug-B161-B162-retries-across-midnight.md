# B161 and B162: retries across midnight (B161 partly open)

**Found by** an independent test of [the default date](bug-default-date.md).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| B161 | A stream broke just before midnight, and its retry ended in `diverged` | The retry ordered today's prompt, and the first order was claimed first | A retry runs its template for the day of each order in the log, and takes the prompt that gives that order's id | `a_retry_orders_the_answer_of_the_day_on_which_an_open_order_was_made` |
| B162 | A paid chat that filled the context got a 400 once its date had grown by a token | The length was checked before the purchase was looked up | A dated chat that is up to 64 tokens too long is refused only once the judge has no answer for it | `a_paid_chat_that_filled_the_context_is_found_though_its_date_has_grown` |

**Rejected.** A column for the date. The row has its time already, and the id also proves that the request is the same.

**Cost.** A dated chat that may be a retry reads the log once more.

**Still open.** A gateway with other books knows nothing of an order that has no claim, and nor does the judge. To it, the retry is just like a first try after midnight, which must get today's date. The error costs nothing, and the next retry gets the answer.
`a_gateway_with_other_books_orders_the_answer_of_the_first_trys_day` is expected to fail.
