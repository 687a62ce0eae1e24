# W55: on a slow link, sound lines were doubted and their work was dropped

**Open.** Sound lines are doubted far less, but a start on such a link can still spend a short allowance.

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

## What is left

- Between its connection and its games, a watcher with a bookmark still needs five round trips. It then needs more for its feed and its duties. That time counts as [time away](bug-W25-away-past-the-allowance.md).
  To play before the checks was not tried: they decide whether its finds can be trusted, and whether it may start at all.
  `a_start_on_a_slow_link_keeps_its_games_waiting_for_one_round_trip_at_most` is expected to fail.
- With a response window of 3 s and a round trip of 1.7 s, a watcher spends its allowance with no fault. It spent all 40 s in a minute before the second fix. After it, it spent all again in one run, in which three lies of 20 stood. The cause was not traced.
- A line that was once quick, and has become slow, is still doubted after four beats. So is any line whose pulses are held back for two round trips.

A last tester found failover on a fast link as quick as before: the longest purchase took 274 ms against 277 with a paused leader, as the median of seven. Slow links were not attacked again.
