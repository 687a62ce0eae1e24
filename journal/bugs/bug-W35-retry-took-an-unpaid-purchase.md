# W35: a retry with no key took an unpaid purchase while a paid one waited

Fixed.

**How it showed.** Two requests with one body failed side by side, and were given up. A third timed out after its answer had been claimed. Its retry bought another answer, so the user paid 72 credits for one that cost 36.

**Found by** a tester of the clients, on real processes.

**The cause.** A retry took the oldest unfinished purchase with its body, whether or not that had bought anything.

**The fix** (`openai::prospect`). It takes one that is paid for, or else one that is still under way, or else the newest. If there are several, it first asks the judge which have been claimed,
since an order can be claimed after its request has failed or its gateway has restarted.

**Tests.** gateway `a_retry_with_no_key_gets_the_one_of_several_unfinished_purchases_that_is_paid_for` claims each of three in turn, with and without a restart.
`a_retry_takes_up_what_is_paid_for` pins the order, and `a_crowd_of_retries_asks_about_each_purchase_once` the cost.

**What it cost.** A request that matches several unfinished purchases waits for two reads of each, which its like share for a second. It gets 503 if none is answered for 30 s. Other requests read nothing more. No format or protocol changed.

**The limit.** An order cannot be withdrawn. If two unclaimed orders stand, the one that the retry did not take may be claimed too. Its answer then waits for the next request with that body.

**A tester broke the first fix.** After a restart the purchases were in the folder's order, so a retry whose answer was still being run took another in 7 tries of 10.
They are now read in the order of their last tries. `purchases_are_read_in_the_order_in_which_they_were_last_tried` shows it.

**The fix also caused a new double payment, which is mended.** Retries that got its 503 took up no purchase, and so renewed none. After a judge's outage of 315 s both had been forgotten, in two runs of two.
Asking about them now renews them. `purchases_are_remembered_for_as_long_as_their_retries_wait` shows it.

**A second tester found two more.** The five minutes counted from the start of a retry's wait, and now count from its end. And after a restart, a later purchase that had failed went before one that was still being run, in three tries of three.
The file of one that has failed is now dated an hour back. `after_a_restart_a_purchase_that_was_under_way` shows that.

**A thousand purchases and a slow judge.** The 30 s were for all of a request's reads, so it got 503 for as long as the judge could not answer them in that time. They now count from the last reply,
and the purchases are renewed meanwhile. `a_slow_judge_is_asked_about_every_one_of_a_thousand_purchases` fails without that, on a paused clock. It was not tried on real processes.
Such a request keeps its place for as long as its reads take, and a client that gives up sooner begins them again.
