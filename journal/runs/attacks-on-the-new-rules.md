# Attacks on followers, the schedule, standbys and seats

**Three ways to a wrong verdict were found, by a reader who wrote none of this, and each is closed or narrowed.** All lie where two new mechanisms meet.
Runs on a cluster are of `tollgate up` with the shipped roles as processes, in development builds on a busy machine, one run each. The attacker's moves were made by hand.

## A follower that ignored its call

After a gap in its feed a follower acts as if it had been called. So it passed over the real call, which is what gives its pick a sequence number. The pick
then had a deadline, and waited behind all work that was owed.

*On a cluster*, with a response window of 3 s and an allowance of 5 s: a watcher with one thread follows an accomplice on a lie. The replicas are restarted while it is paused, which
makes the gap. The cheater then dissects the lie, and keeps 40 picks owed on decoys.

| | The watcher's game on the lie |
|---|---|
| Before | **Lost by timeout**, after 16.8 s and 1,296 decoys |
| Before, with an allowance of 15 s | Picked only when the decoys ran out, after 13.4 s and 1,707 of them |
| After | Picked after 6.1 s, with 2,004 decoys still to come |

A call now numbers the pick of every game that waits at the top. adversary `a_follower_whose_feed_has_skipped_still_gives_its_pick_the_number_of_a_later_call`.

## A standby behind the schedule

A standby leaves each move to its server for half an allowance. The backlog counts such moves in every later deadline. The schedule does not: it takes them to be done, to within
the allowance of the answer in hand. An answer that is taken over has none. So an attacker challenges fresh answers, waits half an allowance, and then picks on many that are taken over.
Those moves go first, and the fresh ones are late.

*On the real rules in simulated time*, a standby with exactly its server's speed forfeited a right answer. It was not run on a cluster. A standby half again as fast is safe (reasoned),
and a shipped one counts only half of what it measures.

| Option | Verdict |
|---|---|
| No schedule for a server with a standby, or for an answer that is taken over | Sound, and any cheater can have either for nothing |
| **Wait half of the server's least allowance; and let a late answer's `lag` be all that it had, if a standby is named** | Chosen. The first covers moves demanded after a takeover, and the second those that were already waiting |

A cheater who names a standby gets back at most one allowance (reasoned). On a cluster, 100 lies that were stalled through a standby took 28.8 s before and 30.8 s after, where `tollgate quote`'s rule gives 33.5 s.

**What is left.** After a takeover a standby is like a server whose allowance is spent. If it is away for a time *c*, then demands for an allowance less *c* of work on answers that it has taken over can
make it late on others (reasoned). rules `demands_on_answers_that_it_has_taken_over_do_not_make_a_standby_late_on_others`, `a_deadline_after_a_takeover_counts_the_moves`.

## Seats

A party that is in a dispute always gets a seat, in place of one that is not. But 511 followers and a leader on one answer of their own are all in a dispute, and may hold four seats each on every replica.
No seat could then change hands, the room was not full, and log time ran. Every idle watcher was out for good, and so every lie became final. Before there were seats, log time stood still.

The first cure let a party in after five minutes. A watcher could then be out for five sixths of the time, and a standby that was out forfeited what it had taken over.
So the leader now [holds the clock](../decisions/too-many-parties.md#who-waits) while it turns any bonded party away, although 512 stakes can then stop log time. This was shown by the door's tests, and not on a cluster:
judge `a_watcher_that_parties_in_disputes_keep_out_is_waited_for`, `of_too_many_parties_the_excess_is_told_to_wait`.

## What held

| On a cluster | Result |
|---|---|
| An accomplice leads, and throws the game, falls silent, or moves just before each call | The lie fell in 0.4 to 0.5 s, and the watcher paid the refund |
| The same with 3, 511 or 600 accomplices, and the watcher paused or wiped for 9 s of its 10 s allowance, through the call | The lie fell within 0.8 s of its return. As the 601st it had a game of its own |
| 600 false challengers of a right answer, 100 at the greatest speed, whose picks race with the call; acts that name an answer twice, or the last number 256 times | Final after 18 s. Nothing stayed locked or owed, and no replica stopped |

Read and not run: the sums in `clock` and `unwinding` for overflow, a challenge past the cap, refunds by a challenger who loses, and the finder's share. The amounts in [security.md](../../testing/attacks.md) agree with `tollgate quote`.

The schedule's argument leaves out one thing. A move on an answer that has spent *s* of its allowance can make a worker drop another's replay, again and again. That ends once its deadlines pass the other's,
so the server falls behind by no more than *s*, which the other answer still has (reasoned).

## The tests that changed

| Test | As strict? |
|---|---|
| `sim`: a winner's loss is held to its unrepaid fees | Yes. On `65b0883` with only that check changed, all seven failing seeds pass. In each the fees lay between the cap and the reward, and five lose exactly what is allowed. It is looser in that band, where the old one was wrong, and tighter above it. Both planted bugs are caught within three runs |
| `a_speed_divides_what_is_owed` | Exact for the schedule, but it no longer pinned the backlog's rule. A challenger's test now does |
| The 7B outlook; a challenge past the cap | Yes |
| A game in attention takes no second cache; a replay's memory | Not quite. A game now copies one layer by design. The limit is 1.6 layers in place of 1.2, and the replay's hashing is left out. A second cache would still be caught. The other test now weighs a whole run, but no game in progress |
| The leaves of a row | Yes, for what attention reads. A row's padding is left to the proofs |
| A first pick has a whole response window | Yes. It differs only for a clock that starts during a wait, which is a follower's. The hostile crowd's reference holds that to a window from the call |
| The disk is not read in a check | Not quite: a check may now load more than once, and each load excuses its reads. Rows and processor time are still limited for the whole check |
| Log time stands still without room | **No.** It held only for parties in disputes, which is how [seats](#seats) came to be unsafe. It holds for all again |
| Ticks in flight; mute replicas; where a client sends moves; tests that now stop following first | Yes |
