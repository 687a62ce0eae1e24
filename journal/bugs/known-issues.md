# The known issues at 4071d756

The README had this list. [The README](../../README.md#known-issues) now has the bugs that are still open, a line each, and puts the cases that no such system covers in its fault model.

## Known issues

These bugs are open, wholly or in part, and each breaks a promise. Each test asserts the right behaviour and is marked as expected to fail, so CI notices a cure.
[The journal](README.md) has these and the fixed ones.

### Lost data, or a wrong state

- **[L3](bug-L3-advice-that-loses-data.md).** An old image of a whole file system, or old files written over the present ones in place, look whole. If three replicas that held an entry come back on those, the judge goes on without it in the same epoch. To all five that is a power cut. Mirrors report a fork, running parties start again, and a watcher that was down checks every open answer again, but for three narrow cases in the journal. Copies are detected; so are moved-aside directories, if a surviving replica met the stand-in. Test: `three_old_copies_of_disks_undo_nothing_unannounced`.
- **[L17](bug-L17-epoch-from-one-clock.md).** A restore or a salvage numbers its epoch by the middle one of the five hosts' clocks. If three are wrong, a later restore can get a lower epoch, or rarely the same, and no choice of number can prevent that. Parties and mirrors notice a lower one, `salvage` does not choose among epochs, and one disk from before it stops if the judge has a leader. But two such disks, or one that starts while there is no leader, shut the others out until the operator moves the old ones aside and salvages. With two, the right replicas also stop as if they were the old ones. No rule can mend that without losing data when the clocks are right. Replicas tell two restores with the same epoch apart, but not a salvage, whose old disk then rejoins with the other history's log, as in L3. A mirror that starts while no three replicas answer believes an upstream that stopped in the higher epoch, and stops. Tests: `a_second_restore_begins_a_later_epoch_though_every_clock_is_behind`, `two_such_disks_shut_nobody_out`, `nor_does_one_that_starts_while_there_is_no_leader`, `nor_does_a_disk_of_another_salvage_with_the_same_epoch`, `a_mirror_that_starts_while_no_replica_answers_takes_nothing_from_a_higher_epoch`.
- **[L23](bug-L23-second-vouch.md).** A plain `vouch` is the operator's word that no disk is an old image. If that is false, and the missing replicas have been in a later epoch, they undo what was confirmed after the `vouch` when they come back. No disk that answers knows of that epoch. `--accept-loss` takes its epoch from the clocks, and is not affected. Test: `a_false_vouch_outdoes_an_epoch_that_only_the_missing_replicas_know_of`.
- **[L26](bug-L26-three-that-wake.md).** Three replicas that a salvage gave up, and that still run where the others cannot tell them so, go on as a judge of their own. What they confirm is lost. Behind a cut no fix is possible: they see just what they would if the other two had died. So the operator must keep them from running. Three that were frozen, and reach another replica within 3 s of waking, confirm nothing while it turns them away, which it does even if their successors are down. Once they have also heard of the `replace`, that is for good. Test: `three_replicas_that_were_given_up_confirm_nothing_behind_a_cut`.
- **[L30](bug-L30-stand-in-unannounced.md#what-is-left).** A directory that was moved aside can still look whole, though a survivor met its stand-in. That survivor must go down in one moment of the stand-in's start, while another replica is wiped or stood in for too. If three disks are then lost and the old directory is brought back, the judge goes on without confirmed writes, in the same epoch. The plain case is fixed, and these two have fixes that were not tried. So never bring back a directory once its replica has started on another. Test: `nor_is_it_if_a_second_stand_in_took_that_peers_part`.

### An honest party loses, a lie stands, or a buyer pays twice

- **[W1](bug-W1-deaf-leader.md).** A party that is cut off for longer than its allowance looks just like a cheater that has walked out, and loses as one. The judge adds its reserve to that time only while most bonded keys are out. So the allowance is all there is if one key is out, if as many get in as cannot, or if a proxy closes their connections while another caller gets in; and an outage can outlast the reserve. Restarts of all five replicas, one-way outages, a proxy that closes every connection and [replicas that are lost with their parties](bug-W37-lost-with-their-replica.md) now hold the clock, and so do flapping links, but for narrow cases in [W37](bug-W37-lost-with-their-replica.md#the-attack-on-the-fix) and [W44](bug-W44-link-up-for-a-moment.md). Test: `the_clock_waits_for_honest_parties_that_are_cut_off_while_as_many_cheaters_get_in`.
- **[W13](bug-W13-two-keys.md).** A party that crashes again and again in a siege can forfeit though its time away is just within its allowance, since the work that its crashes after the first lose comes out of the allowance too. No fix is possible without letting every cheater stall longer: a party that is killed each time just before it ends or saves a move sends the judge just what a silent cheater does. Saving work, tried in a model, only allowed a few more crashes. Test: `a_party_that_crashes_twice_within_its_allowance_is_never_late`.
- **[W22](bug-W22-refused-and-charged.md).** A retry with no `Idempotency-Key` pays again if the whole response had been sent and was lost or never read, if its gateway still has the first request's connection, or if it goes to a gateway that does not share the first one's cache or has lost it. This has no cure: a gateway sees the same bytes from a client that wants a second answer. Two designs for a lost cache were built, and each gave one answer to two requests at twin gateways. So give each call a key. A retry at another gateway with the same cache, a close that crosses the last write, a retry that overtakes a close, a death in mid-write, a power cut and a hand-over to the next gateway are fixed, but for narrow cases in the journal and [a kill within a round trip of such a close](bug-W42-file-gone-at-a-restart.md). A kill just after a response's last write does the opposite: that user's next request with that body and no key gets the same answer, for nothing. Tests: `a_new_request_gets_a_new_answer_though_its_gateway_was_killed_as_the_last_went_out`, `a_retry_with_no_key_pays_once_though_the_response_was_lost_on_its_way`, `a_retry_with_no_key_pays_once_though_its_gateway_has_lost_its_disk`, `a_retry_with_no_key_pays_once_though_its_gateway_was_killed_as_a_close_crossed`.
- **[W25](bug-W25-away-past-the-allowance.md).** An honest party that is paused or cut off for longer than its allowance times out in its open games, so a right answer can fall. That has no fix: see the limits below. A watcher loses its bonds, and resumes those games when it is back. A lie stands only if its window has closed by then, and it has no audit that waits. Test: `a_watcher_that_is_away_for_longer_than_its_allowance_loses_no_game`.
- **[W28](bug-W28-only-followers.md).** Any two followers may be sick, so they can slow log time only to a tenth. A party that reaches only a slower follower gets less than its guaranteed rate, and in a siege can spend its allowance, as in a cut. No design can remove this: the other four hear the same from a sick follower, which must not stop them. Test: `log_time_keeps_to_the_guaranteed_rate_however_slow_the_one_follower_is`.
- **[W33](bug-W33-dripped-past-the-window.md#what-is-left).** A server that streams other tokens than it claims goes unpunished if the gateway's link to the judge is so long or so full that seven round trips take most of the challenge window. The user has seen those tokens, is told `diverged`, and pays. Links of 2 s under a window of 28 s are now covered. A link of 1.5 Mbit/s at 200 purchases a second under one of 12 s is not. The default window is an hour, and an answer that is not streamed is safe. Test: `a_streamed_lie_falls_however_slow_the_link_to_the_judge_is`.
- **[W55](bug-W55-doubt-on-a-slow-link.md).** On a link with a round trip of seconds, a restarted watcher makes its first move after about eight round trips, and its first new challenge after about eight too, or twelve if it must also change its speed and take a seat. A lie whose window closes meanwhile stands unless [finality waits](../decisions/finality.md) for that watcher, and a short allowance can run out. At 2.5 s, a restart of the watcher and then of the replicas cost 19 to 31 s of it. A response window under two round trips also costs some allowance with no fault, whenever TCP holds a line back: about 2 s in 80 s, with a window of 3 s at 1.7 s. The default allowance is 4 h. Tests: `a_start_on_a_slow_link_challenges_an_open_lie_after_two_round_trips_at_most`, `news_that_one_line_holds_back_for_a_round_trip_still_leaves_time_for_a_move`.

### Crashes, hangs and holes

- **[C2](bug-C2-stolen-key.md).** A thief with a replica's key and address is a member until replaced. It can take the lead, and censor, stop or fork the log, or have a follower sign a receipt that no quorum holds. While two of the other four do not hear the rest, no five-replica design that survives two crashes can prevent a fork or a false snapshot. For when they all do, two designs failed: a second follower's check fell to a leader that told two pairs different things, and comparing hashes with every peer let two far replicas slow log time to a tenth. Parties also believe one replica about their acts, their feed and the term, so a thief in that place can make them forfeit, miss a lie or fail purchases. Pairing each connection with a second replica was tried: false refusals still passed, and a party that reached only one replica could no longer move. A key alone can still slow the judge, and at that replica pass for a party that has shown it no signed ticket. Test: `a_follower_applies_nothing_that_no_quorum_holds`, `a_leader_cannot_have_two_pairs_of_followers_apply_different_entries`, `a_member_cannot_have_the_leader_and_a_far_pair_apply_different_entries`, `a_party_gives_up_no_act_on_one_replicas_acknowledgement`, `a_party_hears_of_an_event_that_one_replica_hides`, `a_party_reaches_a_second_replica_though_one_names_a_later_term`.
- **[C8](bug-C8-gateway-places.md).** Servers that send junk at the slowest allowed pace hold each purchase until its order expires. Keys that have most of a model's stake can fill a gateway's places that way, and its users get 503. Others hold at most 384 places, or their stake's share and 128 more. To take an order back would leave honest runs unpaid. Test: `so_do_as_many_such_servers_as_it_has_places`.

### Other promises, and weak tests

- **[W53](bug-W53-standby-dropped.md).** A standby that a new process has dropped is named again if the old process runs for 15 s more, and stays so until the next start. No verdict or credit is affected. The new process cannot tell that from a successor that has added a standby, and to drop that one lost right answers. Test: `a_standby_that_a_server_has_dropped_stays_dropped`.
- **[X8](bug-X8-cheap-delay.md).** Delay is not always paid for. An accomplice in a seat adds up to two hours to its server's deadlines for one seat bond, which on `tiny` is under a hundredth of that time's price. Lies fall later, and no verdict changes. Two fixes were built: one refused an honest auditor's challenges, and a cheater escaped the other by unstaking. The judge cannot tell the two seats apart, so only a far larger bond can make the seat pay. Tests: `delay_costs_a_seat_what_it_costs_any_other_challenger`, `so_it_does_a_seat_that_has_no_other_stake`.
- **[X10](bug-X10-swamped-for-ever.md).** An audited answer can stay pending for far longer than the 7 days of [number 134](../../testing/promises.md). A former seat that keeps half a week of games open is awaited for as long as it pays, some 30,240,000 credits each time. An honest watcher in a flood makes the same acts, so forgetting it would let lies through. The free ways are bounded, at about a week for each audit ahead. The operator can put that key out. Test: `an_audit_waits_a_bounded_time_though_a_former_seat_pays_to_stay_swamped`.
- **[X13](bug-X13-stale-upstream.md#what-is-left).** A mirror that hears no replica of a new epoch can take entries from its upstream that a restore or a salvage has already undone. It shows the undone state, and stops with a warning once it hears the new epoch. This has no cure: it hears the same as a mirror behind a relay whose judge was never restored. Let each mirror reach the replicas. The fix for the other cases can also hold up a sound mirror that needs its upstream's snapshot from before a new epoch, for as long as it reaches only one or two replicas. That shows no wrong state. Tests: `a_mirror_that_reaches_no_replica_takes_no_undone_entry`, `a_mirror_that_reaches_two_replicas_goes_on_from_a_base_that_a_new_epoch_has_kept`.
- **[X19](bug-X19-silence-outlasts-a-goodbye.md).** If most bonded parties fall silent at one replica and then leave for good by another, that replica can still report them as silent. The clock then waits for the whole reserve, or until enough of them connect. That costs time and no verdict. The judge cannot tell which came last, so it holds the clock. A fix that let the goodbye win was tried, and ran the clock against parties that were cut off again. A safe one needs lines that name their process, which was not built. Test: `a_market_settles_though_its_parties_fell_silent_at_one_replica_and_left_by_another`.
- **[X26](bug-X26-undone-after-a-restart.md).** A replica that has restarted writes over its undone entries, and does not stop, if they all lie in the last half second of its log. It cannot tell them from entries that were never committed. Its answers are right, but that record of what the operator gave up is gone. Test: `so_does_one_that_lost_power_just_after_the_first_of_them`.
- **[X30](bug-X30-undone-or-outvoted.md).** A replica whose entries were undone can take a snapshot in their place, or stop with the wrong message, that its state is not the quorum's. That takes peers that have since purged those entries, restarted and had over thirty elections, or fewer than two that answer. Its answers are right, but that record is gone. Test: `nor_does_it_once_its_peers_have_had_hundreds_of_elections`.
- **[T1](bug-T1-clock-readings.md).** On a busy shared host, `load` and `check` fail about one sound run in five on the clock's readings of checks. Such a violation ends "the machine's own stops could explain that", and the default tests excuse small counts of that kind. Two fixes were built and undone. A rule with fewer false alarms was weaker. A timer that told stops from stalls removed only four false readings in five, and needed a signal handler in the judge. Test: `a_short_run_on_a_busy_machine_is_not_failed_for_its_stops`.
- **[T5](bug-T5-checks-that-cannot-fail.md).** CI still leaves out two fault tests with real processes. `every_promise_holds_through_every_kind_of_fault` passed 8 runs of 8, but its faults use most of a party's allowance, so it could fail by chance. `a_flipped_bit_in_any_file` takes a quarter of an hour on four cores. CI also leaves out the ticker's longer search, which is too slow. Test: `ci_runs_every_ignored_fault_test`.
- **[T6](bug-T6-untraced-failures.md).** Some old failures left no history, and were never traced: elections with no fault, and one test in which the clock moved while parties were kept out, which then passed 30 starved runs of 30. Starved runs of `peak-faults.json` were repeated, and no right answer fell. Their forfeits were of one process with 50 keys, which is outside the promise; [one cause](bug-W60-moves-after-the-fall.md) has since been fixed. On starved machines `overload.json` takes up to 11 s to gain a second of log time, where 5 are allowed. Ticks go singly on a slow judge and add 40 ms each, so that parties are not charged for its slowness, and [no clock can keep both rules](bug-T6-untraced-failures.md#no-clock-keeps-both-rules). That workload also misses its limit there: one cause was a hang, which is fixed, and another is a long line of reads in its one buyer. A server's rising memory in `combined-attack` fits a cache that was filling, and levels off in longer runs of the same sales; that scenario has passed in one run of eight, and the last two [failed on its own reader of the clock](../runs/fourteenth-check.md#the-outside-check). A gateway [vanished once](../runs/twelfth-check.md#not-traced) under load, with no word. Only the slow clock has been made to happen at will. Test: `log_time_gains_a_second_in_five_though_every_commit_takes_a_quarter_of_one`.

### Limits that no design can remove

- **An absence for longer than the allowance** (W1, W13, W25). The judge sees the same silence from a cheater, and every game must end.
- **The loss of every disk that held an entry.** Three of five acknowledge it, so three lost disks can take every copy. Old images of those disks are the same loss, unannounced (L3).
- **A retry with no key, after the whole response was sent** (W22). A client that wants a second answer sends the same bytes.

[docs/security.md](../../testing/attacks.md#limits-that-no-design-can-remove) has more, each with its argument.

## How it compares

The game is not new. These rows are [read from the others' code and papers](../decisions/peers.md), which may have moved on since.

| | Judges | Many challengers | Where it is ahead of Tollgate |
|---|---|---|---|
| **Tollgate** | A transformer, sampling included | All at once, sharing the server's moves | |
| opML | One pass over a prompt, with no clocks or bonds | Separate games | Tollgate takes its idea: first a node, then an instruction |
| Truebit | Any WebAssembly | One after another | Forced errors pay watchers when nobody cheats |
| Arbitrum BoLD | A rollup's blocks | All against all | Anyone can defend, and it ends within two challenge periods |

All three are judged by a blockchain, so they need not trust five replicas. Only Cartesi's machine was measured, in a short trial.
It runs any program, where ours has instructions made for one kind of model. Both ran on a busy 32-core x86 machine, at different times.

| Measured | Tollgate | Cartesi 0.19 |
|---|---|---|
| A 4096 x 4096 product of 8-bit weights, in the provable machine | [3.9 to 5.8 ms](../decisions/instruction-set.md) | 170 ms |
| The proof of one step | [2.8 KB at most](../decisions/memory-layout.md), at 7B | 15 to 19 KB |
| Checking it | 0.01 ms | 0.8 to 1.7 ms |

We have no peer's figures for the rest. The first two are three runs each, on a 32-core virtual machine:

- **A storm.** With 50 challengers on each of 8,000 wrong answers from the `tiny` model, 99% of verdicts came within
  [1.4 to 1.6 s](../runs/benchmarks.md#the-storm-today), on an AMD EPYC. Before the defences against floods and the signed log it was 1.0 to 1.3 s there. On separate machines,
  with every watcher replaying for itself and the leader killed at the peak, it took [2.6 to 3.5 s](../runs/machines.md#the-storm-with-nothing-shared).
- **What the latest fixes cost.** In that storm, at `3891f682`, [verdicts take 16% longer](../runs/benchmarks.md#what-the-fixes-for-correctness-cost) than at `b373414` (99% within 2.1 s; earlier trials had 8% and 24%), the median receipt 32% and the median purchase 57%, and the judge takes 36% more processor time. In a market of up to 2,300 purchases a second, at `e0cf1299`, the median receipt takes 12 ms where it took 5.6 to 7.2, the median purchase 66 ms where it took 30 to 37, and the judge 47% more processor time. A flood by a hundred stakes, or by many accounts, now slows log time to [a fifth](bug-X7-slow-start-in-a-flood.md) or [far less](bug-W11-buyer-kept-out.md). The other figures here are older.
- **Honest work.** Against llama.cpp with AMX, on a [busy Xeon](../decisions/tiles.md#against-llamacpp), a prompt is read and committed to 1.8 to 3.2 times as fast as with the faster of Q8_0 and Q4_0, once both are warm.
  Decoding on one thread is usually faster than Q8_0's. Q4_0 decodes SmolLM2 about as fast as we do, and 7B up to 1.8 times as fast. Committing to a run is 0.4 to 2.5% of it, and SmolLM2's
  [perplexity](../decisions/fitting.md) is 0.46% above float32's.
- **Structured output.** A [JSON schema or a regular expression](../../docs/reference/api.md#structured-output) is part of the order, as are `top_k`, `min_p`, penalties and biases. A server that ignores one is overturned like any other liar.
- **On a GPU.** [`--device cuda`](../../docs/models.md#gpus) gives the same bits. An H200 replays a typical 7B answer, root included, in [31 ms](../runs/benchmarks.md#on-a-gpu). Its prefill is 0.86 times as fast as bf16 PyTorch, and its decode 0.95 to 1.2 times. No other GPU has been tried. The kernels have changed since they were timed, and have [passed their tests there](bug-X6-kernels-on-no-gpu.md).
- **A cheater who does not cooperate.** In that storm, 99% of verdicts came within [61 s](../decisions/reference-schedule.md#on-real-processes) if it went silent, and 127 s if it moved at the last moment. Those are six runs each, on 8 cores, where 99% of refunds took 0.5 to 2.1 s. On 32 cores they took [under 0.4 s](../runs/storm-third-pass.md), in one run of each.
- **At 7B**, with seeded weights, a wrong answer was [overturned in 13 s](../runs/capacity.md). A storm of 64 long ones took [143 to 254 s](../runs/benchmarks.md#a-storm-at-7b) on 8 cores a side, without AMX. No real 7B model has been run.

[docs/benchmarks.md](../runs/benchmarks.md) has every goal, and those that were missed.

## What the fixes changed

These promises say less than they did at `b373414`. Each change is the cost of a fix.

| | It promised | What changed, and why |
|---|---|---|
| 3 | Every verdict stays | A challenger can play on from its timeout, so that its absence lets no lie stand. [W25](bug-W25-away-past-the-allowance.md#the-fix) |
| 6 | Any replica that waits can be vouched for | Not one with an empty or copied disk, since that lost acknowledged entries. [L3](bug-L3-advice-that-loses-data.md#the-fix) |
| 17a | A cheater stalls no longer through a standby | It gains the half allowance for which an honest standby may be away. A standby also serves only one server. [W7](bug-W7-standby-away.md) |
| 23 | Log time waits only for bonded parties | It waits for buyers too, so a crowd of accounts can slow it. [W11](bug-W11-buyer-kept-out.md) |
| 97 | Log time stands still while a bonded party waits | It waits only until each has had its turn, since 512 stakes could stop it for ever. [C3](bug-C3-crowd-stops-the-clock.md) |
| 129 | A draw depends on no seat's load | A seat is left at half a week of work, since an honest one lost its bond under more. [W10](bug-W10-swamped-seat.md#cost) |
| 134 | No seat has more than 7 days and its allowance for a move | It also has the time for its other games, and for a very long replay. The cut gave it less than its work needs. [W10](bug-W10-swamped-seat.md#behind-games-with-their-own-bonds) |

These were not true as they were written, even then. [X5](bug-X5-documents-disagree.md) corrected the text, and has each argument.

| | It promised | What was left out |
|---|---|---|
| 5, and the README's 8 | A replica catches up before it votes, but after a power cut | Whenever fewer than three peers have caught up, there can be no leader to catch up from (e18) |
| 17a | Any honest standby saves every right answer | It may be away for only half an allowance, as its guide said (e8) |
| 18 | A watcher overturns any wrong answer that it checks in time | It needs the free stake for a bond (e7) |
| 63 | No number of connections keeps a party out | Memory is finite, so a party may have to wait for its turn (e3) |
| 153 | Only a restore makes a mirror accuse an honest judge | So does giving up the entries of three lost disks (e16) |
| 183 | Steering is in the price | Only its bytes are. Its work is in the deadlines (e13) |
