# C6: cheap lies filled a watcher's memory, and steered orders a server's

**How it showed.** A watcher grew by 70 KB for each one-token lie with 64 KiB of steering. A server under a budget of 4 MiB took 1,000 such orders.

**Found by** the first survey's review of the honest parties, and its reading of the project's own records.

**Cause.** The scheduler kept the transcript of every accused answer, outside any budget. A sale's room counted only positions. And the budgets came from the machine's memory, whatever the service's limit.

**Fix.** Beyond 64 MiB of transcripts, an answer keeps its own only while it has a duty, and fetches it again for the next. A sale takes room for seven copies of its steering.
The budgets heed `memory.max` of the process's control group and of those above it.

**Tests.** advocate `transcripts_of_lies_that_wait_keep_to_a_budget_and_are_fetched_when_a_move_is_owed` and `the_least_limit_on_a_service_or_on_a_group_above_it_counts`;
adversary `orders_with_long_steering_keep_to_the_memory_for_sales`. The second failed when only the process's own group was read. No real `MemoryMax=` was tried.

**Cost.** Past the budget, a move waits for one more read. A server takes fewer heavily steered orders at once.

**Limits.** A watcher keeps a few hundred bytes for each lie that waits.

## An independent review

This was by reading alone. A transcript is dropped only when its answer has no duty and none in hand, and the next duty then fetches it. A move that is put off is queued again before that test.

## A second review

The room that is kept apart for one steering was read, and not attacked. The longest run still fits beside the longest steering when it is alone. Steering that does not fit there takes from
the room for runs, and is declined as busy if that is full.

## The transcripts of owed moves

They were all fetched at once, so an opponent who paid for many games chose the party's memory. Now the most urgent moves have theirs, up to another 64 MiB, and the rest are fetched as those are made.
A more urgent move pushes the least urgent transcript out. At most 4,096 are asked for at a time.

advocate `transcripts_of_moves_that_are_owed_keep_to_the_budget_too` and `moves_whose_transcripts_do_not_fit_are_all_made_in_order_and_few_are_fetched_twice` failed without it.

**Cost.** Past the budget, some transcripts are fetched twice, since a size is known only once it has come. A process with several keys keeps transcripts in the judge's one order, so past the budget one key can wait behind another.

## The floods again

On real processes with four cores, in the optimised build for tests. Every answer or order has 64 KiB of steering.

| Flood | Before | After |
|---|---|---|
| 8,000 lies at a watcher with little stake | 638 MiB, and growing | 231 MiB at 2,000 lies, and 240 MiB at 8,000 |
| 8,000 challenged answers at a server that restarts | Not run | 613 MiB, and every move made within 4 s |
| The same with 24,000 | Not run | 649 MiB |
| Orders from 16 buyers for 30 s, at a server that is told that it has 2 GiB | 3.6 GiB after 16 s, and growing, with no such limit | Level at 850 MiB, with about 1,200 sales under way |

With all of a large machine's memory the last reached 4.3 GiB, well inside its budget. A sale took about 570 KiB, where the budget counts 448.

The 24,000 moves took 165 s, and none was late. By reading, more transcripts were fetched only when the time was next told, so now they are fetched whenever a move or a fetch ends.
It was not the main cause, since 12,000 moves then took 57 s. The likely one is older, and was not confirmed: with 8,192 answers in play, the scheduler begins more only at the declared speed.

## A third review

No way was found to make an owed move wait for the budget past its deadline. advocate `no_move_waits_for_its_transcript_or_for_room_in_play_beyond_the_declared_speed` owes 16,384 moves in a scrambled order,
with transcripts of mixed sizes, fetches of half a second and a silent opponent. Each is made within a quarter of a response window of when the declared speed would make it.

The slow floods fit the pacing. Their challenger is silent, so no game ends, and `only_so_many_games_are_begun_until_one_ends` shows that 8,192 are then begun at once and the next 8,192 a quarter of a response window later.
That was 150 s, and 24,000 moves took 165 s. Between those, moves go at the declared speed: 3,808 in 53 s is 72 a second. That is what deadlines are set for. It was not timed again.

The prompt fetch has since got two tests, in which the judge's clock stands still: advocate `more_transcripts_are_fetched_as_soon_as_a_fetch_ends` and `more_transcripts_are_fetched_as_soon_as_a_move_has_made_room`. Both failed without it.
