# B49: a burst of long prompts cut every sale of a gateway

**Found by** an independent test of the market under load.

**How it showed.** With no fault, 240 calls with prompts of 100,000 tokens broke another user's four streams. Over 220 of the calls failed, and 34 to 63 of those were charged.

**Cause.** A gateway has one connection to each server. Each order was charged to it, about 1 MiB here, until its response ended. A full port closes a connection of whoever holds the most, and nothing counted or logged that.

**Fix.** Orders are no longer charged to their connection. They have up to half of the port's memory in a `RequestBudget`, which displaces one order at a time, and only one that the server has not yet been given. That order is read to its end, thrown away, and declined as busy with other sales, so its gateway queues it. A decoded order holds only its prompt and its call. A request to shorten an order is outside this budget, since it lowers a bill.

All 240 calls and the four streams are now served.

**Rejected.**

- Declining whichever order comes when the port is full. A few callers with unfinished requests could then keep everyone out. So the owner that holds the most loses its newest unaccepted order, and strangers and parties can each count on half.
- Sparing the connections that have sales, and evicting others. A gateway whose burst is its first has no sale yet.
- Answering before the order has been read to its end. That resets its stream, and `h2` closes a connection for too many resets.

**Cost.** Orders may hold 128 MiB of a server's 256, where they could hold about 180, but a long one takes less than half of what it did. A declined order is sent again whole. A connection with sales can still be closed for what is not an order: responses that it does not read, or HTTP/2's tables. The bound on memory needs that, and they have the other half of the port.

**Tests.** wire `a_full_port_declines_the_orders_that_do_not_fit_and_cuts_no_sale`; listener `an_accepted_request_keeps_its_room_until_it_ends` and `requests_that_are_never_finished_leave_half_of_the_room_to_another`. The simulator runs no gRPC, and so none of this.
