# N1: long chats with no limit stalled together

**Found by** [an attack on buying and selling](../runs/attack-on-buying-and-selling.md), which left it open.

**How it showed.** A crowd of chats with no `max_tokens` filled a server as they grew. After 5 s all were given up halfway, and ordered again from the start.

**Cause.** No run had a better right to room than another. And a gateway did not queue a decline that came over 20 s after its order.

**Fix.** Room goes to the oldest run that lacks it. After 0.4 s that one has the youngest growing run given up, and then the next, until it fits (`server/src/seniority.rs`).
The gateway queues such a purchase however late that is, and gives it a new wait if it has come 256 tokens further. The server remembers how far the run came, and starts it again
only with room to get further.

I rejected holding the whole context from the start, since a server with a small stake could then sell no default chat. A run with a stated limit is never given up for another:
anyone could otherwise break other users' runs with one old chat. So the oldest growing run still goes back to the queue if such runs alone fill the server for 5 s.

**Cost.** The work of the runs that give way. Their gateway still rates the server as failed, since it cannot tell the decline from a false one.

**Tests.** gateway `of_runs_with_no_limit_that_fill_a_server_the_youngest_gives_way_and_the_oldest_goes_on` and `a_run_that_gives_way_is_queued_however_late`.
