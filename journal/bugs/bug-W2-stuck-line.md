# W2: a batch that was stuck beside its pulses never went another way

**How it showed.** Packets of over 1,280 bytes were lost on some links. One large batch blocked its connection, while pulses still arrived on it. In two runs 158 and 126 right
answers fell, beside sound replicas. The client's side of W3 is the same fault: a follower whose disk had hung pulsed with a frozen time and no lag, and was never left.

**Found by** the first survey's outside check.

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

## An independent review

- **Held.** The one way that worked was moved at random before each of 400 moves and backlogs. None took over 1.3 s, with a window of 2 s.
- **Broke: patience had no end.** After one answer that took three quarters of a window, a stuck move waited a whole window at each replica, 12.8 s in all, and a quiet minute did not help.
  A slow answer is now forgotten after six windows, and work that has waited twice as long as it did tries the other ways at the least patience. The same case takes 3.4 s, or under a window after the minute.
  An overloaded judge gets up to four more copies from a client whose last answer is that old, or whose answers have just become twice as slow.
  Tests: `one_slow_answer_long_ago`, `one_just_before_holds_it_up_only`.
- **Broke: only a plain `Repeated` gave way to the real outcome.** A spare that found the game over, or whose parts were repeated, won the race. Those now wait the same moment.
  Test: `so_does_one_that_finds_the_game_over`. If the real outcome is later still, the caller hears the refusal, as it always could after a batch was sent again.
- The changes to the client's `Stage` only add faults, which are off unless a test asks for them.

## A second review

Those two changes were read for a hang or a lost outcome, and none was found. A true refusal now also waits that moment if a spare has gone out, and the wait counts as the answer's time.
The client's tests of detours and epochs passed three times on a busy machine. No new attack was run.
