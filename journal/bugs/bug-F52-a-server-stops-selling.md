# F52: a restart, or one cached conversation, stops a server's sales

Fixed but for one part, by [a speed for each claim](../decisions/a-speed-for-each-claim.md) and by rationing the cap.

**Found by** an independent test of `36a35853`.

**How it showed.** After a restart, short orders got a 503 for at least 52 s of a 60 s window. One client with one request at a time stopped a server at the ninth turn on a 6,000-token document.

**Cause.** A restarted server counted its old answers as the slowest kind, which used up all the slack of its one speed. A cached turn takes a moment to sell and a whole replay to defend, so it filled the cap, and nothing came free for a window.

**Tests.** Neither reads a real clock's timing: gateway `a_restarted_server_sells_the_slow_orders_that_it_sold_before`, and server `a_buyer_that_could_fill_the_cap_at_once_never_waits_long`.

**What is left.** A conversation's turns still each count as a whole replay, so a long one is slowed to that pace. To count them once was thought through, and not built. The gateway's `the_turns_of_a_conversation_count_once_against_the_cap` is expected to fail.
The finder's script for the conversation was run twice after the fix, both times at a load of about 200. It passed once, and once its fourth turn waited over 15 s. The script for the restart passed once, and once made no trial.
