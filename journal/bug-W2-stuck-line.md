# W2: a batch that was stuck beside its pulses never went another way

**How it showed.** Packets of over 1,280 bytes were lost on some links. One large batch blocked its connection, while pulses still arrived on it. In two runs 158 and 126 right
answers fell, beside sound replicas. The client's side of W3 is the same fault: a follower whose disk had hung pulsed with a frozen time and no lag, and was never left.

**Cause.** The client judged a replica by its pulses alone. Its one backstop sent the batch again, to the same replica.

**Fix.**

- Each kind of work is timed at each replica, in log time (`client::detours`). After an eighth of a response window with no answer, a spare copy of a move, a challenge or a query
  goes through another replica, and one more after each further eighth. Claims wait twice as long, and other acts a whole window. No copy is given up for being late.
- A copy that is refused as repeated waits a moment for the outcome of the one that got there first.
- A replica that a spare has outrun is shunned for 20 s, which moves the rest of the work. Being turned away again and again counts as no answer.
- A feed that is four rests past its heartbeat, or whose line falls silent, shuns its replica too. Otherwise two replicas whose large packets were lost would take turns for ever.
- A pulse that is behind a time which the client knew a rest ago counts as lag. If its home's time stands still for a window, a client listens to a second follower for a second.
- On Linux a party's socket breaks after 5 s in which nothing that it sent was acknowledged, so that it is dialled again.

**Tests.** client `a_move_a_challenge_and_a_query_find_the_one_way_that_works_inside_a_window`, and the rest of `detours.rs`. The socket's test shows only that the option is set.
The fault run that showed the bug now holds, with the same seed. `flood.json` kept every promise.

**Cost.** A client has spares for one piece of each kind at a time, so at most four more batches in a lane, each within its line's credit. Its patience grows to twice the last
answer's time, up to eight times the least, so the first stuck move after a slow spell waits longer. While log time stands still, each idle party makes one more handshake after one
window, two, four and so on, and then one a minute. No format or protocol changed.

**What failed.** At first each lane was timed alone. Challenges that only waited behind their own party's moves then counted as late, and an existing test saw them sent twice.
