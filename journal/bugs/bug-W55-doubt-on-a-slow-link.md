# W55: on a slow link, sound lines were doubted and their work was dropped

**Open.** A watcher on such a link now keeps nearly all of its allowance while it runs. But a start still takes some round trips, and TCP can still hold a move back.

**Found by** a tester of the parties, on real processes.

**How it showed.** The round trip was 2.5 s, and the allowance 40 s. A server and a watcher were restarted, and later the five replicas. The server spent 26 s of its allowance in one run. In another, on a busy machine, it spent all of it, and 26 right answers fell.
The watcher took 71 and 105 s to start, and lost its seat.

**Cause.** A line that is waited for asks for quick pulses, and is in doubt if none comes in 600 ms. They take a round trip to begin. So each of two lines was in turn doubted and passed over, and its work was dropped before the reply could come.
A line was also given up after 2 s of silence, which is less than one wait for a lost packet there.

**Fix.** A line measures its round trip by how long its streams of pulses take to begin. If the last two took over two beats, it misses only resting pulses until quick ones can have begun, and it may be silent for two round trips.

**Tests.** client `a_sound_line_on_a_slow_link_keeps_its_work` and `a_line_on_a_slow_link_outlasts_a_silence_of_one_round_trip_and_not_of_three`. Both fail without the fix.

**Cost.** On such a link a paused replica is doubted up to a second later, and its line is given up after up to 10 s. A replica that is slow to begin its pulses looks like a slow link. Nothing changes under 300 ms, at the default settings.

## A tester's attack

**What held.** The server spent 21 and 24 s in the first case, and no right answer fell. After a cut it changed its routes 40 times, against 198. When the link slowed with no other fault, it spent nothing, against 15 s.
On a fast link, failover was no slower in six kinds of fault, as far as the spread between runs could show.

**What broke.** In the first case the watcher still spent its whole allowance, lost seats and games, and let lies stand. There were two causes.

1. Its games waited for the models, each landmark, the place, the seats, the obligations and the overview, all in a row.
2. Doubt still came after four missed beats. TCP's congestion window holds pulses back for a round trip or two: on a new line, and about every 20 s with BBR.

**Second fix.** The landmarks, the place, and the seats followed by the obligations are now read together. So are the two reads before a stake, and asking whether it has games takes one read in place of three. Every check still ends before the first game is played.
A slow line is doubted a round trip later, whether it is silent or tells an old time. That is only for a line that has never been quick, since a replica on a fast link could otherwise earn the delay by pausing twice.

| At 2.5 s, with an allowance of 40 s | First fix, two runs | Second fix, four runs |
|---|---|---|
| The server's allowance spent | 21 and 24 s | 14 to 21 s |
| The server's route changes | 16 and 30 | 7 to 11 |
| The watcher's start, until it is ready | 73 and 78 s | about 51 s |
| The watcher's allowance spent | all | 36 to 39 s, and all in one run |
| Its losses | seats and games in both | two seats in one run, and no game |
| Broken cases of `wrong-falls` | 15 of 23, and 17 of 24 | 4 of 25 in one run, and none in three |

Those four lies were never challenged. The machine was busy in all runs, and the later ones ended with 32 to 44 cases unsettled, so their losses are lower bounds.

**Tests.** client `a_line_on_a_slow_link_is_passed_over_only_if_it_is_more_than_a_round_trip_late`, and tollgate `a_start_makes_its_independent_reads_together`. Both fail without the fix.
`a_start_forgets_its_bookmark_if_any_one_of_those_reads_shows_a_loss` shows that each read still counts.

**Cost.** On a slow link a paused replica is left a round trip later, which is 5 s at most.

A last tester found failover on a fast link as quick as before: the longest purchase took 274 ms against 277 with a paused leader, as the median of seven.

## The allowance that went with no fault

With a response window of 3 s and a round trip of 1.7 s, a watcher still spent its allowance with no fault. In one run it spent all 40 s, and three lies of 20 stood.
A move needs one round trip: half for the news that it is owed, and half to arrive. Traces of each event, batch and outcome on real processes showed three ways in which it took two or more.

| Cause | Fix |
|---|---|
| A feed was late after five rests, or 1.5 s, and a new one takes a round trip to begin. So each replica in turn was shunned before its first bulletin, and the work on its line was dropped too | On a slow line, rests count only once the feed can have begun, and the line's grace is added |
| A move gathered behind the batch that was in flight, until that had its outcome | On a slow line, moves and challenges gather behind a batch for one rest at most. Credit still bounds what is in flight |
| An audit fetched the transcript that the watcher's feed had just brought | The advocate keeps the last 4 MiB of claims |

**The start.** Games no longer wait for the bookmark to be held to the log. They only write to it, and the checks and the finds still wait.
The models, the overview and the account are read together. Seats and obligations are read again only if that account shows another model. So games wait for one round trip in place of five.

| At 1.7 s, with a window of 3 s | Before, three runs | After, three runs |
|---|---|---|
| Allowance spent by a restart | 17 to 19 s | 10 to 14 s |
| And in the 80 s after it, with no fault | 15 to 21 s | About 2 s with BBR, and 0.4 s with CUBIC |

In the first case, at 2.5 s, the watcher spent 19 and 26 s, against 37 s in a run beside them without these fixes. It lost no seat and no game.
No lie stood in one run, and five of 23 in the other, against one of 22. Those were never challenged. The machine was very busy in all runs.

**Tests.** client `a_feed_on_a_slow_link_begins_after_one_round_trip_at_the_first_replica` and `a_move_on_a_slow_link_does_not_wait_for_the_outcome_of_the_one_before`,
advocate `an_audit_of_a_new_claim_waits_for_no_fetch`, and tollgate `a_start_on_a_slow_link_keeps_its_games_waiting_for_one_round_trip_at_most`. Each fails without its fix.

**Cost.** On a slow line a stuck feed is left up to two round trips later, and a party may sign one more batch in each rest, in each of two lanes. A replica that is slow to begin its pulses looks like a slow link.
On any link, a watcher holds up to 4 MiB more, and takes its scheduler's lock once for each bulletin with claims.

## The checks that began late

After a restart, the checks waited in a row for the bookmark, the finds, the stake, the trial of speed and the seat. They then needed four round trips of their own, and lies stood whose windows closed meanwhile.

**Fix.** The checks now begin right after the tests of fitness and of speed, which need no round trip. The bookmark is held to the log beside them, and the stake, the speed and the seat are seen to beside both.
A lie that they find meanwhile is only noted. It is challenged once all of that is done, so no challenge comes before anything that it used to follow.

| What could go wrong | Why it does not |
|---|---|
| The judge has lost what the bookmark had passed | The checks begin again from the first open answer. Their replays were of the judge's own claims. No find is challenged, and no progress is saved, before the bookmark is borne out |
| The machine is unfit, or its replays slow the trial | Both tests end before the checks begin |
| A game keeps the key from lowering its speed, or takes the stake that its seat needs | Challenges wait for the declaration and the seat |
| The key waits for credits for hours | One that is not bonded stakes before its trial, as it did |

| Round trips after the connection, on a paused clock | Before | After |
|---|---|---|
| Until the checks begin, for a key with games | 7 | 1 |
| Until its first challenge is sent | 11 | 5 |
| The same, for a key that must lower its speed and take a seat | 16 | 9 |

| The first case, at 2.5 s, four runs each | Before | After |
|---|---|---|
| From the connection to the first challenge by a check | 44 to 47 s, with the replicas' restart in between | 13 to 15 s |
| Lies that stood | 1 of 97 | 0 of 95 |
| The watcher's allowance spent | 22 to 26 s | 19, 20, 31 and 31 s |

So few lies stood that these runs show only the time. The machine was very busy, and each run ended with cases unsettled.

**Tests.** tollgate `a_start_on_a_slow_link_keeps_its_checks_waiting_for_one_round_trip_at_most` now times a whole start, where it timed the bookmark's reads. It fails without the fix.
`a_lie_that_is_found_during_a_start_waits_for_the_stake_the_speed_and_the_seat` fails if challenges do not wait.
`checks_that_began_on_a_bookmark_that_the_judge_has_lost_go_back_for_what_it_passed` fails if the checks do not begin again.

**Cost.** The checks' first reads now share the link with the games' first reads, and more games are open sooner. Either may be why two runs spent more allowance, which was not traced.
A find may be replayed before it is challenged. After a loss at the judge, a few answers are replayed twice.

## Two round trips to the first challenge

The checks still waited in a row for the feed, an overview, the notes and the tokens. Their challenges then waited for the bookmark to be held to the log, and for the stake, the speed and the seat.

A watcher with a bookmark now uses the overview of its first reads, and asks for the notes and for the tokens of the 16 oldest answers together. Each transcript is still held to its note.
If those first reads show no speed to declare and no seat to take, a lie is challenged as soon as it is found. It came from the judge in this life, so it does not rest on the bookmark. That makes two round trips of five.

It costs up to 16 transcripts at each start. A watcher with no bookmark waits for the feed as before, since it would count as missed what closed during its own tests.

`a_start_on_a_slow_link_challenges_an_open_lie_after_two_round_trips_at_most` was expected to fail, and passes. It first gave three: the tests' judge took a batch only after it had answered the last one, which no real link does. It now takes them as they come.

## What is left

- A restart is [time away](bug-W25-away-past-the-allowance.md). A connection takes three round trips, and up to 2.5 s more if its call outlasts 2 s. The first move arrives four and a half round trips later: the first reads, the feed, the duties, the transcripts and the move.
- The first new challenge takes five round trips with no bookmark, and nine for a key that must change its speed and take a seat. A lie whose window closes before it is sent stands if the watcher has no seat.
- TCP can hold a line back for a round trip. BBR does so every 10 to 20 s, and the traces showed late news in those spells. So a response window under two round trips still costs some allowance, which grows back by only 1%.
  To follow the feed at two replicas was not built. It would double the judge's cost for feeds, and both lines cross the one slow link, where a loss can hold both back. `news_that_one_connection_holds_back_for_a_round_trip_still_leaves_time_for_a_move` is expected to fail.
- A move takes two round trips if its transcript is not at hand: at a server that has dropped it, or for an audit that is drawn again, or whose claim comes through a mirror. So may one that is owed just as the feed changes its pace.
- A line that was once quick, and has become slow, is still doubted after four beats. So is any line whose pulses are held back for two round trips.
