# X7: a start was slow in a flood of queries

**How it showed.** In [the ninth check](ninth-check.md), 100 bonded keys kept 500 large queries open at each follower. A server or watcher that was restarted took 5 to 9 s to get back to work,
where it takes under one with no flood. It spent 1.2 to 2.5 s of its allowance. No game was lost in three runs.

**The cause.** It was first put down to the line for the rules. A run that timed each read showed otherwise. A starting party's reads took 0.3 to 1.7 s at a flooded follower, and 0.05 s at the leader.
The line for the rules took at most 0.05 s of that. Waiting to become current took 0.17 to 0.38 s (medians), and the rest passed before the call's handler began or after it ended.

That is the port's scheduler. A heavy owner that has waited 80 ms for a thread runs anyway, so that a leader's clock slows down with the round. A follower has no clock to slow.
There all 100 flooders ran in every round, and each step of a read waited for a round. The party that started was itself heavy, from its handshake on.

**The fix.** At a follower, an owner that has run for 32 ms more than a light one may is a hog. Hogs wait in a line of their own, which they never give up (`listener::scheduler`). The leader is as it was.

The line for the rules could hold a start up too, in two ways. An owner with less waiting now goes ahead of those who stand level with it. And an idle owner saves up 50 ms, so that one page does not cost it a round of everybody's.

**Tests.** listener `at_a_follower_a_party_that_starts_waits_for_no_round_of_hogs`: without the fix, five turns waited for 1,496 of the hogs'.
judge `a_party_that_starts_is_not_held_up_by_flooders_who_started_together` and `a_party_that_starts_reads_a_few_pages_in_a_row_ahead_of_a_flood` fail without theirs.

**Runs** of `query-flood`, with seed 6228, in optimised debug builds on four cores of a busy machine.

| Build | Result | The watcher's first audit | The server sold again |
|---|---|--:|--:|
| Before | Broke `allowance-kept` | 5.8 s | 6.4 s |
| With no savings in the line | Held | 0.7 s | 2.7 s |
| With all of it | Held | 3.2 s | 1.7 s |

Each ran once, at a load of 170 to 260 on 32 cores. The times are from about when the processes started. So a start is still slower than with no flood: some reads took 0.4 to 0.9 s in the last run, of which
the line for the rules took at most 0.07 s. Why was not traced. Nor do these runs show that the savings help.

**What it cost.** Nothing that was measured. A port forgets an owner that has no connection, so a flooder that hangs up after every 32 ms of work is never a hog. That was not run.

## An independent review

`query-flood` held on a fresh seed, 335906, on four cores at a load of 207 to 250. It is now in the default set.

A flooder that hangs up does lose its record: `a_hog_that_hangs_up_and_calls_again_is_still_a_hog` shows it, and is expected to fail. What such a flood does to a start was not run.
To remember owners who have gone is easy, and was not done. Any party that uses over a 500th of a thread becomes a hog in time, so a busy server that restarted would then start behind the flood.

## It broke again

In [the tenth check](tenth-check.md#after-the-fixes), `query-flood` broke `allowance-kept` on a release build of `cbd7973`, with seed 205024, at a load of 89. Another scenario shared its four cores.
The watcher spent 2,520 ms of its allowance, where its restart excused 1,211. That is as much as before the fix.

| After the restart | |
|---|--:|
| The server sold again | 3.7 s |
| The watcher's first audit | 5.5 s |
| It said that it was watching | 8.6 s |
| Its first challenge that was no audit | 10.6 s |

The window was 15 s, and the watcher reported that one had closed unchecked. No lie stood, and no game was lost. The cause was not traced. So the runs above do not show that the fix is enough.
