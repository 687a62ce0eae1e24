# Bugs

Each bug that was found after its code was first written: what it did, why, and the test that now holds it.

## Found by reading the rules as an attacker

One reading of `merkle`, `vm`'s step and proof, `protocol`, `rules`, `player` and `advocate` found no way to a wrong
verdict, to a forfeit of an honest party in a game, or to another's credits. It found these. The first two were seen to
fail before they were fixed; the others were reasoned. What was left open is in [docs/security.md](../../testing/attacks.md).

**Winning disarmed a watcher.** Fees are burned from the stake, and the reward was paid to the balance. So every win
left less stake, and a watcher that had staked the minimum was no longer bonded after its first. A cheater could throw
it one cheap wrong answer and then lie freely. The tests had given every party far more stake than it needed. A
challenger's winnings now go to its stake. Test: rules `a_watcher_with_the_least_stake_is_still_bonded_after_every_win`.

**Tiny unfinished claims could fill a replica's memory.** The room for them was counted in tokens, four million, and a
claim of two tokens can be left unfinished too. Two million of those, at several hundred bytes each, would have been
over the judge's 1 GiB, for no cost to one bonded server; only their minute of life and the speed of signature checks
stood in the way. They were then counted in whole chunks, so one server got 8,192. [A claim now has no pieces](../decisions/claim-split.md).

**A true step proof could be made to wait off the clock.** A replica holds a proof back while another for the same step
is on its way. A bad proof sent in one batch with a stake goes to the slowest lane, which ticks do not wait for, so
behind a flood there it held the true one up, three times over, while its deadline ran. Only batches in the timed lanes
were waited for then. [No proof waits for another now](../decisions/overload.md), so the test went with that code, in `b3c2f2d`.

**One page of duties could scan every game 2,000 times.** A server's moves are found among all of a dispute's deadlines,
a page was charged only for those found, and a query may name one answer again and again. It is now charged for those
passed over too. Test: rules `a_page_of_a_servers_pending_moves_ends_early_if_it_has_to_look_through_a_crowd`.

Fuzzing found nothing more. Each target ran for 290 s on one core of a busy machine, with overflow checks on and no
sanitizer, the last 200 s with a dictionary and value profiles. That is a short campaign, above all for model files.

| Target | Executions | Target | Executions | Target | Executions |
|---|--:|---|--:|---|--:|
| `batches` | 1,004,598 | `deliveries` | 2,838,155 | `files` | 1,524,366 |
| `step_proofs` | 7,227,090 | `openai` | 4,538,684 | `workloads` | 6,945,505 |
| `protobuf` | 12,206,177 | `gguf` | 187,765 | `histories` | 654,250 |

`cargo-deny` 0.20.2 found no advisory against the dependencies, in a copy of the RustSec database of 21 August 2026.

## Found by a second reading, of the changes made for speed

[The third check](../runs/third-check.md) says what was read. Each of these was seen to fail before it was fixed.

**A cheater could take the clock's protection from an honest watcher.** Ticks do not wait for a party that keeps being refused. A
watcher with too little stake for all the wrong answers that it has found asks again, sixteen times a window, and so is refused
for as long as a cheater likes. Ticks then stopped waiting for its *moves*, in the games that it had paid for, and a flood could run
their deadlines. A session was marked in the same way. Both are now counted for each lane, and nobody else can keep getting a party's
moves refused, but by a verdict. Its challenges still lose the protection. Test: judge `ticks_wait_for_the_moves_of_a_watcher`.

**Followers that were slow enough, and no slower, broke the guaranteed rate.** A flood of moves went by way of followers, where ticks
do not wait for it, and came back to the leader if one batch took over ten ticks. That assumed 64 batches in flight, but a player
keeps two of picks. Anyone can slow a follower with forgeries. At 300 ms a trip, picks that were allowed 8.1 s took 31.0, and the
client never left. The fix added up what each trip took beyond three ticks, and left when the sum reached the same limit. That still left
two thirds of the rate, and moves [now go only to the leader](../runs/storm-second-pass.md#moves-by-way-of-followers-built-and-taken-out). Test: client
`a_first_move_waits_for_no_connection_and_later_ones_go_to_the_leader`.

**A check after long untimed work got 250 us for nothing.** The strobe's buffer had filled meanwhile, so the next sample seemed late and
its period was left out. Of 20 stalls of 1.1 ms, five passed. The strobe and its test went in `4738d46`, for [the work meter](../decisions/work-meter.md).

**The variable that was to turn profiling on did nothing.** Every flag's variable is named after its command, which overrode the name that the
code gave. Nothing showed which measure a run had. The dead name is gone, and a replica's status, and so a history, then got `profiled`.
That and its test went with the strobe.

## Found by an audit of the machine

[The audit](../runs/audit-of-the-machine.md) has the figures, and the attacks that failed.

**A machine could pass the check of fitness and be too slow for an order with top-p.** The check was allowed time for all of the sampler's steps, and drew
greedily. The floor had no price for a draw. On a narrow model with a large vocabulary, a core that the check found 62 times fast enough just missed the floor.
Tests: player `the_trial_takes_most_of_the_steps_that_it_is_allowed_time_for`, `a_narrow_model_is_allowed_time_for_sampling`.

**A model file could hold other tables than the engine's.** It opened and verified, and the VM would then have ruled against honest answers.
Test: model `a_file_with_other_tables_is_refused_even_if_its_root_is_right`.

## Found by the simulator

**A corrupt block made the rules panic.** A replica whose disk fails a read tells the rules that there is no such row,
and then stops before anything that they say can leave. But the rules took two kinds of row for granted, a dissection and
a purchase's answer, so the process died of a panic that blamed a broken invariant, after one line of log about the disk.
Nothing wrong was ever answered. It takes a block that goes bad under a running replica, in a row that has been
checkpointed, in the middle of a game. The rules now ask the store whether it has failed before they call a row
missing. Test: rules `a_row_that_a_failed_disk_hides_causes_no_panic`.

## Found by checking histories under load

The workloads `accomplices`, `last-moment`, `long-answers`, `amnesia`, `smollm2`, `overload` and `flood` were run on a
32-core machine that was busy with other work, at load averages from 60 to 220. No history has shown a rollback, a wrong
verdict, an honest forfeit or a missing credit.

**Replicas behind relays never found each other.** A replica turns away a caller that is not in its cluster file, and it
knew callers by their address for peers. Behind a tunnel that differs for each peer, so all five waited for ever. Each
half had been tested without the other. A caller is now known by its address for parties. Test: `amnesia.json`, and
tollgate `every_promise_holds_through_every_kind_of_fault`; neither is in the default set.

**A replaced replica said that it was ready.** It had been paused, woke to old heartbeats in its socket, and believed
them, though a peer had just turned it away. The test that caught this had been changed to wait up to a minute for the
503, and to look no further. It asks for the 503 at once again, and twice more later; a process that has been turned away
in the last two seconds is not ready. Test: tollgate `two_lost_replicas_are_replaced`.

**Overload fed itself, through queries.** Under `flood.json`, with the five replicas on one core, a server asked for a
balance for each of thousands of waiting orders, gave up on them after 3 s, and was asked again. HTTP/2 takes so many
cancelled requests for an attack, so the replicas hung up, on the connection that also carries that server's claims and
dissections. About twenty attempts at a claim were lost for each that was answered, and receipts ran at some 200 a second
long after the storm. A client now has at most 1,024 queries under way, a replica lets it cancel them all, and a server
declines an order at once if 384 are already waiting to hear of a balance. The next run had 54,533 receipts with a 99th
percentile of 1.2 s, no hang-up, and the judge still busy with the storm. Test: client
`a_slow_judge_is_not_buried_in_queries`; the other two changes have only the workload.

**A client never heeded a replica with a long queue.** A batch that had gone unanswered for one response window was
forgotten and sent again, behind its first copy. Once the queue on a connection was longer than that, every answer was to
a forgotten batch, and the queue only grew. `answered` caught it: 4,475 requests with no answer, some for over 30 s. It hit
false challengers, but they run the honest client. A batch is now given up on only if its replica has fallen silent, or
has answered one that was sent a window later. Test: client `nothing_is_sent_twice_to_a_replica_that_works_through`.

**Nor did an idle client heed a slow one.** The fix above took a replica for stuck if it had answered nothing for a
response window. Under `surge.json` a claim took 3 to 5 s and the window was 2 s, so a server with one claim left gave up on
each follower in turn, just before it answered: 43 receipts for it were thrown away over 104 s, until the surge was over. No
promise was broken, and only the report's longest receipt showed it. A line now waits at least twice as long as its last
answer took, even if that one came too late to be used. Test: client `a_lone_transaction_gets_its_outcome_from_replicas`.

**The checker's own mistakes.** It charged users for too little, not knowing that they buy the backlog and are rewarded
for a contradiction; reads now say whose answer it is. And it took time in proportion to timeouts times moves, minutes
for 2.3 million lines; that history now takes 19 s.

**Checks of 2 to 8 ms, on every replica, once it held some hundreds of megabytes.** The first guesses were a growing
vector and a read from disk. A profile of the rules' thread showed runs of up to 5 ms in the allocator, which walks a
thread's whole heap at every 10,000th slow allocation. The replica now sets that to the most it can be, a million. The
slowest check of `overload.json` on one core went from 5,580 us to 880 us, one run each. That left the walk rarer, and
[another allocator](../decisions/slow-checks.md#the-allocator) has since ended it. No test but the workload.

**One challenge could move 2.6 MB**, when the list of its entry's events doubled, **and a claim's last piece 3.7 MB.** Events are
in pages now, and chunks are packed as they arrive. Test: rules `among_a_million_games_no_check_moves`.

**Still open.**

- *Large runs on a contended host can fail the 1 ms.* Two had [one check of about 1.2 ms](../decisions/slow-checks.md#the-large-runs), of unknown cause.
- *How hard `flood.json` hits depends on the machine.* False challengers that are starved of processor time miss the
  windows: its runs had from 3,840 to 721,000 games. Read `games` before taking a pass for much. The judge refused batches
  as busy by the thousand only in the one-core run; otherwise servers and flow control held the load back before it did.

**Anyone could slow log time for nothing**, with moves that ticks waited for and the rules then refused. [They no longer wait](../decisions/log-time.md#refused-moves).
Test: judge `ticks_wait_for_no_stranger_or_forger_and_for_a_bonded_party_only_at_the_guaranteed_rate`.

**Only their bonds bounded the memory of games**, open or lost. [Disputes are now rows](../decisions/dispute-memory.md), and memory is a cache of
them. Tests: rules `a_judge_that_keeps_nothing_in_memory`, `a_dispute_whose_games_are_all_lost_leaves_memory`.

**The judge's own storm benchmark stopped after a round.** It took every event but a dissection for a verdict, and the feed had since come
to carry demands too. It showed as 32 million picks in 1.3 million acts. No test but the benchmark.

**A surge of claims all but stopped log time, and starved other sellers for minutes.** Each change of leader had the whole surge sent again, a new leader
kept 56 entries in flight, and full batches crowded lone claims out of the signature checks. See [the fourth check](../runs/fourth-check.md#surge-stopped-log-time). Tests: client
`a_change_of_leader_repeats_only_a_megabyte`; judge `full_batches_of_claims_get_little_more`; for the leader's pipeline, see [below](#found-on-separate-machines).

**A gateway with 5,000 users or more held each to one request at a time.** See [one-request-a-user](one-request-a-user.md).
Test: gateway `idle_users_do_not_hold_a_busy_one_to_one_request_at_a_time`.

## Found with 14 million answers

[backlog.md](../decisions/backlog.md) has the figures.

**Pruned tokens never left the disk.** They were deleted row by row, and the store's compaction never brought a tombstone to its row,
so a replica would have filled its disk at the full rate for ever. Tests had only asked whether the tokens could still be read. They
now go a file at a time. Tests: segments `late_answers_pin_only_their_own_bytes_and_a_quiet_store_empties`, rules `paying_and_pruning_an_undisputed_answer`.

**The store spun through every compaction, and pinned memory for every file.** Both were settings of ours that `fjall` takes badly.
No test but the benchmark, since they cost only time and memory.

## Found on separate machines

[docs/machines.md](../runs/machines.md) has the runs. None of these was in the rules or the replica.

**The history showed replies before their requests.** `status-forward` and `log-order` each failed at least five times, by a few
milliseconds or one tick. A share set its clock by the driver's once, and vouched for it to 0.4 ms; but a watcher's step proof
was recorded as sent 1 ms after another machine had heard the verdict that it caused. Monotonic clocks drift, which one machine
cannot show. A share now sets its clock every 5 s, and reports the most that it was ever out, which was under 0.9 ms in the two runs
where it was looked at. The checker is unchanged, and neither check has failed since. Test: load `a_clock_that_has_drifted_is_set_again`.
A review accepted this, and found two more things. The checker widened every line by the reported error, so one bad reading loosened a
whole run unseen; it now prints the error, and fails past 20 ms. And a clock that was set back could swap two bulletins, and fail `feed`
for nothing; it now stands still. Tests: check `a_clock_that_is_too_far_out`; load `a_clock_that_is_set_back`.

**Four right answers timed out in a 27 s cut-off, with an allowance of 30.** The first guess was slow reconnection, but the
servers were back within a second. All four belonged to a server that also had wrong answers, and played them `silent`. A missed
move empties the allowance, or stalling would buy one for each game, so its right answers had 10 s. The rules were right and the
workload was wrong to call that server honest. It now has those 200 right and 200 wrong answers on two servers, against the same
challengers, and both are cut off. The README did not say that a missed move costs the allowance, and now does. `right-stands`
still takes such a server for honest. A review found the new workload as strict, and that `last_moment` and `garbage` can do the same
as `silent`. That was the wrong conclusion: the format
promises that right answers are defended, and a server's record is meant to bar nothing. A server now has [an allowance for each
answer](../decisions/deadlines.md#whose-allowance). Tests: `two-faced.json`; rules `a_server_that_stalls_on_wrong_answers_keeps_the_whole_allowance_for_a_right_one`.

**Log time ran at a quarter of real time with 80 ms between sites.** The cap on a tick was chosen on loopback, and an operator
had no way to choose another. `operator init` now has `--max-tick`, and the guide says when to use it. Ticks in a pipeline would need
no setting, but one in flight at a time is what makes a stall cost no log time (reasoned). No test but the run.

**Checks of 5 to 20 ms on every replica.** That build still had the allocator's walk of its heap, above. A control loop with no
reading over 0.3 ms seemed to clear the machines, but it had too few laps: a denser one, beside busy replicas, read up to 14 ms for
15 us of arithmetic. How much was which is not known, nor the cause of one check of 1,024 us since. A [strobe](../decisions/slow-checks.md), which is an option, tells most of them apart.

**A restarted replica found its port taken**, which failed the fault test `the_lead_never_goes_to_a_replica_that_is_down`. Local
clusters chose ports under 32,768 to keep clear of outgoing connections, but that machine numbered those from 16,384. They now
ask the system. The fault test is unchanged. Test: cluster `ports_that_outgoing_connections_may_take`.

**Ten of 451 shares died waiting for the driver.** It listens from the start but accepts only once the backlog has loaded, and
the kernel queued 128 connections. It now asks for 4,096. Test: load `hundreds_of_shares_can_wait`.

**Five slow disks could elect no leader**, and a slow leader kept the lead. See [stuck-replicas](../decisions/stuck-replicas.md#five-slow-disks). Tests: judge
`five_disks_that_flush_slower_than_an_election_times_out`, `a_leader_whose_state_is_slow_hands_over`.

**Claims waited 3 s after a partition healed**, most likely on [a connection that had died while idle](../decisions/stuck-replicas.md#after-a-partition).
Test: judge `a_connection_to_a_peer_that_goes_dead_while_idle`.

**Checks took 4 to 7 ms on a new machine.** They were the first to touch their pages, and the host had yet to find them. Threads that check now keep
[a reserve](../decisions/slow-checks.md#a-reserve-of-touched-pages). Test: judge `a_state_that_grows_out_of_a_reserve`.

**A move in a cold, scattered dispute read a page or two for each round**: 104 rows for a proof at arity 2. See
[dispute-memory](../decisions/dispute-memory.md#eight-rows-whatever-the-arity). Tests: rules `no_check_reads_much_of_a_cold_and_scattered_dispute`.

**Checkpoints took a replica past 1 GiB.** They grew while they were saved, and the store copied and then kept them. See
[dispute-memory](../decisions/dispute-memory.md#forty-thousand-whole-games). Tests: judge `large_entries_cannot_add_much_to_a_checkpoint`,
`rows_that_are_in_a_file_leave_memory`.

**`load` took pruning for a rollback.** It [looked for the backlog by its tokens](../runs/fourth-check.md#pruning-looks-like-a-rollback). Tests: load `census`;
tollgate `every_promise_holds_while_tokens_are_pruned`, `replicas_that_were_away_while_tokens_were_pruned`.

**A new leader's pipeline stayed narrow far from its peers, and went wide behind slow rules.** See [admission](../decisions/admission.md#the-pipeline-of-a-new-leader).
Tests: judge `paused::pipeline`.

**Wrong answers could be buried under right ones.** A watcher went in log order and stopped reading when its queue was full, so the end of a flood
was never checked. See [watching](../decisions/watching.md). Tests: watcher `a_server_that_has_been_caught_cannot_bury`, `no_place_in_a_flood_is_safe`.

**Windows that closed while a watcher was down or cut off were not counted as missed.** It skipped to the first open answer, and said nothing.
Test: watcher `windows_that_closed_while_a_watcher_was_down`.

**A follower that could hear the leader and not call it looked well to parties.** It kept up with the log, which is all that a client went by, and held each read
for 2 s. With two of them a watcher that had just restarted took 7 s over its first read, and a wrong answer became final; an older build lost an honest game. The simulator
found it once in 10,000 runs (seed 752008662). To have the client remember who refused would still cost 2 s at each, and would leave claims stuck there. So the follower itself
now keeps asking the leader a small question, and says in its pulse when that is overdue (`judge::uplink`). Test: judge `followers_that_hear_the_leader_and_cannot_call_it`.

**The cluster file was rewritten in place.** A crash or a full disk during `operator replace` would have left the operator's copy empty, and one during `key new` a
broken key that could not be overwritten. Found by reading. Both now go by way of a temporary file. Test: wire `the_old_cluster_file_stays_whole`.

**No fuzz target could be run.** `fuzz/` is a workspace of its own, so nothing built it. The rules gained cells when disputes were paged to disk, and `protobuf`, which kept them
in a `static`, stopped compiling; `fuzz/run` builds every target before it runs any. It keeps them in a thread-local now. Test: `fuzz/run --check`, which is part of `.ci/run`.
All nine then ran for 60 s and for 30 s more, each on one core of a busy machine, and found nothing.

**`up` and `demo` overwrote a real cluster's file.** The guides have everyone export `TOLLGATE_DIR`. In such a directory either command took the cluster for its own, and replaced
its replicas' addresses with loopback ones. A mistyped `--model` also left half a cluster behind, whose windows `demo` then refused. Tests: tollgate
`a_cluster_that_was_founded_for_other_hosts`, `a_model_that_cannot_be_had`.

**`duel --max-tokens 0` and `demo | head` panicked.** Tests: tollgate `an_answer_of_no_tokens`, `the_demo_goes_on_when_its_reader`.

**Two demos that started together took the same ports**, and one failed if any port after the first was in use. Each only looked whether 8400 was free. A demo now holds
its block, as `--port 0` does. Test: cluster `two_clusters_that_prefer_the_same_ports`.

**`operator register --name` registered a model that no gateway would offer**, since a gateway looks for it by its file's name. The flag is gone.

**A cheater could keep a watcher's work off its clock, and so make it forfeit at floor speed.** A deadline left out the picks whose clocks were still to be
started by chores. See [the audit](../runs/audit-of-the-rules.md#a-watchers-work-could-be-kept-off-its-clock). Test: rules `a_watcher_at_floor_speed_has_time_for_the_picks`.

**A proof could read nine rows, and not eight.** The count had left out the answer's row, which is read when no game is open. Test: rules
`a_proof_that_comes_after_every_other_game_is_lost`.

**The first claim after a power cut read a whole filter from the disk**, and took up to 1.1 ms. See [slow-checks](../decisions/slow-checks.md#just-after-a-start).
Test: judge `a_filter_that_has_left_the_first_level`.

**`verify --challenge` could hang in silence, and a challenger who gave up on it could lose its bond.** It waited for the judge for ever. Run again after the window had closed, it would not
play the game that was still open. A challenge that was refused also left the credits staked. It now tells each round, and gives up once the judge has been away for a whole allowance:
any sooner, and a short outage would make a forfeit of a game that nobody was watching. [It no longer gives up at all](bug-W48-challenger-gives-up.md). Test: tollgate `a_challenger_who_loses_the_judge`.

**A server could hold a purchase for hours, and so fill a gateway.** Only silence was timed, so one token every nine seconds kept a buyer waiting long after the order had expired. A server that asks
nothing is tried first, and each such purchase holds one of the gateway's 1,024 places even if its client has gone. The buyer now leaves when the order expires, since no claim can follow.
That still takes over a minute. Test: gateway `a_server_that_drips_its_tokens`.

**A game in attention copied the answer's whole cache for every move**, 4 GiB at 7B and in no budget. See [traces](../decisions/traces.md#attention-in-a-long-answer).
Test: model `a_game_in_attention_at_the_end`.

**Every worker could hold a long answer's trace at once**, outside the budget, so challenges could run a server out of memory, and claims a watcher. See
[traces](../decisions/traces.md#traces-in-hand). Tests: advocate `long_answers_are_taken_up_only`, adversary `a_watcher_that_is_short_of_memory`.

**The runs on sale were in no budget of memory**, so buyers of many long answers from a large model could run a server out of it, and so end its defence. See
[selling](../decisions/selling.md#memory). Tests: gateway `an_order_that_does_not_fit`, `a_run_that_outgrows_the_memory`.

**An overloaded server ran up to half of its orders twice, and then refused their honest buyers for ten minutes.** A buyer asked the judge before its pause, and not after.
See [paying-once](../decisions/paying-once.md#asking-the-judge-too-early). Test: gateway `an_order_that_was_claimed_while_its_buyer_paused`.

**Checks after a power cut waited for a cold disk**, and took up to 1.5 ms. See [slow-checks](../decisions/slow-checks.md#a-cold-disk). Test: judge `an_answer_is_not_read_from_the_disk`.

**A badly overloaded judge could stall for minutes after a change of leader.** See [stuck-replicas](../decisions/stuck-replicas.md#a-flood-that-stalls-after-a-hand-over) for the symptoms, and [overload](../decisions/overload.md) for the cure.
That also removed the twins and the count of refused acts, with the tests of them that are named above.

## Closed by the game tree

A party that is away past its allowance still loses its *game*, and the older tests that ask otherwise are still expected to fail. These show that its *answer* does not fall, and that no lie stands for it.

| Bug | Now | Test |
|---|---|---|
| [W1](bug-W1-deaf-leader.md) | A watcher defends the answer of a server that is cut off | player `a_right_answer_stands_though_its_server_is_cut_off_past_its_allowance_at_any_move` |
| [W13](bug-W13-two-keys.md) | And of one that keeps crashing | player `a_right_answer_stands_though_its_server_keeps_crashing_before_it_has_made_a_move` |
| [W28](bug-W28-only-followers.md) | And of one whose moves are held up | player `a_right_answer_stands_though_each_move_of_its_server_is_held_up` |
| [W25](bug-W25-away-past-the-allowance.md) | A challenger's timeout stays on record, and forces an audit | player `a_lie_falls_though_the_only_watcher_times_out_and_is_back_only_after_the_window` |
| [W55](bug-W55-doubt-on-a-slow-link.md) | Finality waits for a seat that is slow to start. The start is as slow as it was | player `a_lie_falls_though_its_window_closes_while_the_only_watcher_is_starting` |
| [W33](bug-W33-dripped-past-the-window.md) | A [late contradiction](../decisions/late-contradictions.md) refunds the buyer | gateway `a_streamed_lie_is_refunded_however_slow_the_link_to_the_judge_is` |
| [W53](bug-W53-standby-dropped.md) | The [newest process](../decisions/process-numbers.md) decides on the standby | adversary `a_standby_that_a_server_has_dropped_stays_dropped` |
| [X19](bug-X19-silence-outlasts-a-goodbye.md) | Log time waits for no process that has stopped | judge `a_market_settles_though_its_parties_fell_silent_at_one_replica_and_left_by_another` |
