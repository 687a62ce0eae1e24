# X7: a start was slow in a flood of queries

Fixed by [the second design](#the-second-design): a party that starts in such a flood keeps its allowance. The price is a slower clock.

**Found by** the outside check, in its ninth round.

**How it showed.** In [the ninth check](../runs/ninth-check.md), 100 bonded keys kept 500 large queries open at each follower. A server or watcher that was restarted took 5 to 9 s to get back to work,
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

A flooder that hangs up does lose its record: `a_hog_that_hangs_up_and_calls_again_is_still_a_hog` showed it, until [the second design](#the-second-design). What such a flood does to a start was not run.
To remember owners who have gone is easy, and was not done. Any party that uses over a 500th of a thread becomes a hog in time, so a busy server that restarted would then start behind the flood.

## It broke again

In [the tenth check](../runs/tenth-check.md#after-the-fixes), `query-flood` broke `allowance-kept` on a release build of `cbd7973`, with seed 205024, at a load of 89. Another scenario shared its four cores.
The watcher spent 2,520 ms of its allowance, where its restart excused 1,211. That is as much as before the fix.

| After the restart | |
|---|--:|
| The server sold again | 3.7 s |
| The watcher's first audit | 5.5 s |
| It said that it was watching | 8.6 s |
| Its first challenge that was no audit | 10.6 s |

The window was 15 s, and the watcher reported that one had closed unchecked. No lie stood, and no game was lost. The cause was not traced. So the runs above do not show that the fix is enough.

## The trace

A build that logged every dial, query and turn ran seed 205024 twice, once alone on four cores and once beside another scenario. **The party that started became a hog itself, within its first few reads.**

- A turn was charged by the wall clock. On a busy machine the thread is often preempted in one: a new connection's first turns were logged at 49 and 60 ms, and typical turns of that party use 0.1 to 0.4 ms of a processor. One such turn is a hog's whole record.
- From then on each step waited for a round of the flooders, first come first served. One read took 633 ms: 107 to become current, 33 at the rules, and 493 until the turn that sent its reply. A round took 490 ms just then. Beside another scenario, single turns waited up to 1.5 s.
- A watcher's start is about ten reads and acts in a row. Going to another follower helped for two or three reads, until it was a hog there too.
- Log time ran at its full pace in the first run, since it waited for nothing that a follower had yet to read.

## The second design

- The hogs' line is a **rota** (`listener::rota`). Whoever has had least of a processor goes first, by the thread's own clock, and a key can save up 64 ms. So to be a hog no longer costs a modest party a round.
- That makes it safe to remember a party's record when it hangs up, which the port now does.
- A party that needs more than its share still waits. So [log time slows](bug-W28-only-followers.md#what-a-follower-has-yet-to-read) until a hog gets a millisecond in each 100.

`at_a_follower_a_party_that_has_become_a_hog` and `a_hog_that_hangs_up` fail without the first two.

Two attempts on the way failed. Each kept every promise, and was no quicker.

| Attempt | What the trace showed |
|---|---|
| A rota by the wall clock, with stints of 8 ms | Preemptions used up the watcher's savings, and it then waited up to 4.9 s for a round of stints |
| Hogs known by processor time as well | The starved flooders got under 2 ms a second each, so none became a hog, and all ran in every round |

**Cost.** A turn makes one or two more system calls. A port keeps some 200 bytes for every party that has called it. Many stakes that flood the followers with queries now slow the clock.

## Runs of the second design

All had seed 205024, in optimised debug builds, with two scenarios sharing four cores. Times are in real seconds from the watcher's restart. In the last run the flooders hung up and called again after every 600 kB.

| Build | Load | Result | It was watching | Allowance spent | Log time's pace in the flood |
|---|--:|---|--:|--:|--:|
| The first design | 139 | Held | 8.6 s | 715 ms | 0.65 |
| The second | 224 | **Broke**: three purchases gave up | 1.3 s | 0 | 0.16 |
| The second, with hang-ups | 208 | Held | 6.7 s | 0 | 0.18 |

So the allowance is kept, but a start can still take seconds of real time. The three purchases could buy only from the server that was not restarted. It had measured itself as too slow for its deadlines, and stopped selling.
Whether the slower clock, which keeps answers pending for longer, had a part in that is not known.

`overload.json`, with the judge on one core at a load of 170, failed once on the second of the attempts above: log time took 10.2 s to gain one, where 5 are allowed and earlier builds took 2.9 to 4.0. None of the holds had fired.
A run on the final build was cut short, and gave no result.

## A review of the second design

**The three purchases.** Their server had measured itself at half its declared speed, and first stopped selling 10 s before the flood began. So the starved machine was the cause.
But it could sell again only once its pending answers had settled, and the flood put that off by some 28 s. It recovered within a second of when the check gave up, 30 s after the last fault. So the slower clock did decide that run.

Seed 205024 then ran alone on four cores, at a load of 160 to 215, and held. Log time's pace in the flood was 0.21, and no party spent any allowance. That is three runs of the second design in which none did.
A start can still take seconds of real time, but a fifth as much log time.

**The freeze** did not come back. `overload.json` ran four times with the judge on one core, and no hold fired in any. The 10.2 s were on an attempt that has been taken out, and their cause is not known.

| Build | Load | Longest freeze | Result |
|---|--:|--:|---|
| The first design, release | 185 | 3.3 s | Held. Its last purchase took 228 s, and a run may last 240 |
| The first design, optimised debug | 165 | about 5.3 s, by its meters | Cut short after 200 s |
| The second, optimised debug | 220 | 4.5 s | **Failed**: 5 purchases of 61,083 had not ended after 240 s. There was one election |
| The same | 125 | 3.8 s | Held |

Those five were not traced. A buyer that is declined pauses for half as long as it has waited, which by then is over a minute, and the judge was idle for only the last 20 s or so.
