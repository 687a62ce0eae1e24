# A review of the tests that were replaced

The new intake, the order of moves, the repayment of fees and the [work meter](../decisions/work-meter.md) changed or deleted many tests, checker rules and planted bugs.
Someone who wrote none of that read each such change from `81b9cd0` to `3a4b638`, and asked whether the replacement is as strict. Where reading left a doubt, a bug was planted.
A result is *measured* if it names a planted bug. The other judgements are from reading alone.

## Five had become weaker

All five are restored. None of them had been hiding a fault.

| What was lost | The planted bug that passed | Now caught by |
|---|---|---|
| `sim` lost its full lanes, and with them its test that a batch with no room gets an answer. Clients keep to their credit, and rogues hang up after 2 s of the 5 allowed | A batch with no credit is dropped: 60 runs of `faults` and 12 of `overload`. Three of the judge's own tests did fail | A stream that overdraws and waits, in the first run (`dropped-overdraft.patch`) |
| `one_of_fifty_identical_step_proofs` went with the mechanism for twins. It also tested that moot acts stay out of the log | No act is ever moot: all the judge's paused tests | `none_of_fifty_step_proofs_that_come_after_the_verdict` |
| The test of a watcher short of stake no longer asserted that its refused challenges stop holding the clock | Challenges pay for no log time: the same | That test, which now pins the time that they pay for |
| `extremes` had failed on a stray player's bad proof, and was changed to ignore every refusal of a move | None was planted | It allows `BadProof` alone. 20,000 cases pass |
| The clock had covered all of an act. It now left out all the loading of a check that asked the store for any row | [See below](#two-slow-checks-that-it-missed) | |

## The others

| Test or rule | Finding |
|---|---|
| client `an_act_that_nobody_waits_for` | As strict. It fails if withdrawn acts are sent again |
| client `a_busy_judge_gets_every_act_once` | Its successor holds the client to its credit, and to the delivery time that deadlines count, for dissections too |
| judge `ticks_do_not_wait_for_strangers` | Stricter for strangers and forgers. The count of refusals is gone, and the rate that replaced it is pinned from both sides |
| judge's flood, claims and pipeline tests | As strict. The pipeline's flood is the same 2,000 batches on more sessions, and its limits are unchanged |
| The unit tests of admission and twins; those of the strobe and of retiming | Their mechanisms are gone. The fair queue's tests cover order and shares |
| The door's tests | As strict. A bonded party now has to show a ticket to be spared. The test of lengths has moved to `listener` |
| rules `a_late_move_is_refused` | Only the set-up changed. `Late` still shows that the forfeit has not been reached |
| rules `following_never_pays`, `a_lost_collateral`, the reference model | The rule changed, and amounts are still exact. Only `hostile` fails if leaders are not repaid first |
| check's `refunds` | Still exact, but it takes a game's `fees` from the judge's own account |
| sim's Vigilance | It now takes the judge's word for who is bonded. With fees that unbond a watcher and a judge that denies it, Soundness fails instead, on the same seed |
| sim's Soundness and Response | They excuse more only in the two new kinds of run. The test still makes 300 runs of `faults` |
| `dropped-refusal.patch` | Caught on seed 2. It now drops refusals of bad batches, so the new patch above is the heir of the old one |
| wire's size of an acknowledgement | The format grew, and the bound follows it. A pick with no sequence number takes two bytes, not one |
| gateway `a_repeated_order`, and the ranking of servers | Behaviour changed on purpose. A late repeat must now start no run, and each clause of the ranking has a test |
| catalog: weights without a tokenizer | Gone on purpose, since an import now runs a sample text |
| The alerts' tests | As strict. As before, none fires `StakeRunningLow` by its second clause |
| Workloads | None that existed was changed |

Three things that no test shows:

- `check`'s rule `guaranteed-batch` looks for moves refused as busy. The judge no longer sends that refusal for a move, so the rule cannot fail. No rule holds a history to the guaranteed rate.
- A challenger who strays, on an answer that falls, used to lose its fees. It now gets them back, out of what the winners would have shared.
- Under a flood, sim's bound on a freeze is 5 s and the work that the weak judge cannot put off. That adds up to 13 s (*calculated*), and more for each hand-over. So only `load` holds a flood to 5 s.

## The measure of the 1 ms

`load` and `check` apply the rule as [it is written](../../testing/load/README.md#the-1-ms), and `sim` its first two parts. Every act and every step of a tick has a reading and a price.
No reading is replaced, and the code that retimed, profiled and excused is gone. Every read of the store goes through one counter, so none can come unseen after a check has begun.
The control runs on the same threads, is read in the same way, and gets time that does not depend on any reading. The old causes were [planted by the meter's author](../decisions/work-meter.md#the-old-causes-planted-again), and not again here.

### Two slow checks that it missed

**A stall while loading.** One call to the store took all of a check's loading off the clock, with the hashing and decoding around it. The first piece of every claim makes such a call.
Now only the calls themselves are left out. With about 2 ms of arithmetic planted after that lookup, `smoke.json` had 167 slow readings before and 1,845 after. The run failed both
times, so nine stalls in ten were hidden, and not all. The rest were presumably in checks whose row was already at hand.

**Unpaid work in a rare step.** The meter sees only what is charged, so the count of instructions is what ties it to time. That test sampled ticks by their number, and met no
payment, pruning or lapse. It now also counts the first step at each price, and takes as long as before.

| Planted | Instructions | Before | Now |
|---|--:|---|---|
| In a draft's lapse | 20 million | Passed | Fails |
| In a payment | 4 million | Passed | Fails |
| In pruning | 120,000 | Passed | Fails |

Without them the dearest step runs 182,000 instructions, and none more than 79% of what it paid for.

### Where it is still weaker than the old measure

| | |
|---|---|
| A rare stall | In a large run, up to four that the meter cannot see pass, even if they are one check on four replicas. The old measure failed three. It missed any number on two replicas, and all in ticks |
| Time inside the store | It is under no limit, even when the row comes from a cache. The meter prices a row at 2 us and its bytes, against a store in memory. The cold filter's wait would now show only in `longest_load_us` |
| A noisy replica | Counts are summed over all replicas. So one machine's slow controls excuse another's slow checks, up to 16 each. Only p99.99 is held for each process |
| Dilution | Each tick ends with a check that finds nothing due, and each alarm begins with one. These count among the 10,000 of p99.99 |

As before, a batch's signature, an act before the log and the same act in the rules are three checks. By the meter their sum can pass 1 ms. Decoding a batch, unpacking events
and saving a checkpoint are in no check. Instructions are counted only for the toy model's proofs.

It is also stricter than a sound judge can always meet: [the rule fails some runs by chance](../decisions/work-meter.md#the-clock-and-its-control).

## The simulator's timed runs

Five things in the [timed runs](../decisions/simulated-time.md) were changed after they had failed. A second reader asked whether each first version was wrong. Figures are *measured*, on `overload` seeds from 0.

| Change | Was the first version wrong? | Is the replacement as strict as it can be? |
|---|---|---|
| A freeze may last 5 s and the `Burden` | Yes. At worst the guarantee alone is 7.7 s of work in a log-second (*calculated*) | It was not. A hand-over excused 27 batches, and now 4, since a reign begins with the narrowest pipeline. No freeze in 860 runs needs more |
| A batch may wait 5 s and a backlog | For the slowest machines: the first batches of 16 owners take 4.5 s (*calculated*). 10 of 600 runs pass 5 s | Unchanged. With 4 for 27, three of 600 runs come within 7% of it |
| The weak processor charges by the meter, and holds results back | Yes. Results came before their time had passed, and signatures had one price whatever their number | Yes in kind. The divisor of 18 is a calibration that no test holds |
| A winner may lose its fees on an outspent answer | Yes. The rules cannot repay more than the reward | No. It excuses all those fees, and not only the fraction that was short |
| `deadlines` ran with full-sized lanes | Moot: lanes no longer have a size | |

**Seed 860 of `overload` breaks Response**, with the limit as it was before this review. After six hand-overs, a flooder's batch waits over 7.36 s on one core that is 200 times too slow.
The cause has not been found. The limit leaves out the rogues, and here three bonded ones send batches that are 3.5 times as dear as the crowd's.

Two terms of the freeze's bound excuse the design, and not what any judge must do:

- A rogue's batch is excused at every tick, because a batch is checked in one piece. At seed 183 forged signatures freeze log time for 10 s, though the crowd has one connection.
- The 5 s are added to the burden, and do not overlap it. The larger of 5 s and a second plus the burden would fail seeds 183 and 480, of 600. In all, 92 of those runs freeze for over 5 s.

## Audits, mirrors and architectures

A third reader went through every test and rule that was changed from `857e098` to `0e309dd`, and in `bd11b85` and `e4d63a8`. Nine had become weaker. All are restored, and none had been hiding a fault.

| What was lost | The planted bug that passed | Now |
|---|---|---|
| With no volunteers, `sim` let any lie become final that an honest or a lazy auditor had not passed | An audit ends with its seat: 200 runs of `audits` | Caught in the first run (`audit-ends-with-its-seat.patch`). Only the accomplice may pass a lie, and a failed audit needs an overturned answer |
| `sim` took any order's right root for right, and any id for an audited purchase | | Both go by the ids of that purchase's chain of nonces. 600 runs of `audits` pass |
| The import now rescales what it used to refuse, so no test saw seven of the formats saturate | Keys and residual lengths are not counted: the fidelity tests of `model` and `catalog` | `each_format_that_an_unfitted_model_saturates` |
| The test of a decoy no longer asked that strangers are checked | Suspects get nearly all the work: the watcher's tests | `a_server_that_gets_caught_on_purpose_takes_at_most_half` |
| The explorer left the tests of moving replicas, and the mirror did not take its place | | The mirror has an old cluster file in both |
| The watcher that stops without a judge was given `no-seat` | | A second one has a seat |
| A seat act was moved in `work` after it had failed there | | It is back. The cost was glibc's, which replicas do not use, and is now paid before the act |
| `finality` let an undrawn audit keep an answer pending past its window | | Only a drawn one does |
| `conservation` let a seat that had been left keep its bond locked | | Only a taken seat does |

| Test or rule | Finding |
|---|---|
| `sim` excuses a watcher that has lost a seat | It hides no forfeit. A seat that is lost within the allowance breaks Fairness, as `audit-without-allowance.patch` shows |
| `sim`'s default mix, settling time and earnings | The tests name their kinds, and make as many runs of each. Only runs with audits get longer. Seed 106 was the checker's mistake, and the reward is bounded from both sides |
| `refunds` and `pays-once` | The rule was not changed after it failed. The history gained the claims that it lacked, which also leaves fewer users in doubt. `pays-once` counts by user, so a failed purchase can hide one that is bought twice |
| `drawn-falls` | Its first version was wrong. An `output` lie claims the right run, so its pass is right, and the contradiction is still required |
| `audit-share` | Sound, but at a share of 5% it needs about 900 lies to notice that none is drawn (*calculated*) |
| `audit-seats`, `audit-pay`, `audit-finality`, `collateral`, `challenge-window` | Sound. A deadline is held to a window from the claim, and not from the draw. A watcher with no pass is not held to its gains |
| `a_claim_counts_once`, `a_replay_takes_memory`, the judge's clock tests, `browse.cjs`, llama.cpp's tolerance | Stricter |
| `one_item_that_is_overdue`; the door's tests in `bd11b85` | The behaviour changed on purpose, and is pinned as closely |
| The audiences; `refunds.rs` | As strict. One test takes another step, and the other waits for the mirror |
| The explorer's budget of lookups | Gone with its lookups |
| Golden roots and transcripts | The cache and the model's root changed. The engine is still held to the reference and to the VM. `one-wrong-value` now happens to end on a `halt` |
| The watcher's lot | Gone on purpose. **With an audit share of 0, which is `up`'s default, the end of a flood is safe for a new cheater.** [security.md](../../testing/attacks.md#not-covered) now says so |
| Workloads and benchmark limits | None that existed was loosened |

### Two keys on one core

Seed 760001285 had [an honest forfeit](../decisions/reference-schedule.md) at `857e098`. A trace of its deadlines and its core shows why. One key came to owe eight picks in one tick, and the other key the last two of those.
The second key's deadlines counted only its own two. The process took all eight in the judge's order, at 738 ms each and with no pause, and came to those two too late.

The test was wrong, since no deadline promises that. So was the remedy in security.md, a speed for each key: twice the speed would be late behind twenty picks in the same way (*reasoned*).
It now says that a process which challenges must have one key. Servers and standbys work by deadline, so for them the sum of the speeds stands.

In `deadlines` a watcher was given one key, on the same machine. The five bugs that are planted for that kind were still caught, in runs 2 to 225. Sieges keep two keys at the speed of one, which asks more than is promised.

A fourth reader checked this, and replayed the seed. **It was outside the promise as written then:** two keys had one core at 1.1 times the floor speed, where security.md asked for that speed for each.
But the change also took the second key from machines that had the speed for both, about a quarter of them (*calculated*). Those runs had broken no rule, so they have it back. 1,200 runs of `deadlines` pass, and the five bugs are caught in runs 2 to 102.
Like sieges, they now ask more than is promised, for the promise was narrowed by reasoning and not by a failure. `load` also plays many challengers' keys in one process.

## Steering and tokenizers

The fourth reader also went through the tests that were changed from `fca4509` to `00a63d8`. Two had become weaker. Both are restored, and neither had been hiding a fault.

| Test | Finding |
|---|---|
| Proofs of every instruction at full context | Weaker: it ran only with steering, and a plain order takes other branches. It now runs both ways |
| The transcript `server-falls-silent` | Weaker by chance: new roots moved the silence from the fourth round to the second. A second transcript now looks for a server that lasts three |
| llama.cpp's tokenizer vectors | Stricter. They were ignored, and now run in CI. Every accepted pre-tokenizer must be among them, except `tekken`, which is held to Mistral's program |
| Refused pre-tokenizers; refused settings of a request | What is now supported left these lists, and values out of range took its place |
| The GPU's test of each node | It skips the two new nodes, which run on the host. A new test holds steered batches to the processor's |
| Golden roots, the other transcripts, the legend | A position has two more nodes. The engine is still held to the reference and to the VM |

`sim` makes no steered order.

## The fixes since `b373414`

No test of that commit has gone, been renamed or become ignored. The reviews of [T1](../bugs/bug-T1-clock-readings.md), [T2](../bugs/bug-T2-unfinished-purchases.md), [T3](../bugs/bug-T3-one-connection.md) and
[T4](../bugs/bug-T4-overtaken-batches.md) are in their own files. These edits were made by reviewers, and then read by another. The judgements are from reading, unless marked.

| Test | Finding |
|---|---|
| Two crowded tests of the door accept `Repeated` (`9745869`) | As strict. It is set-up, and the rules give that refusal only if this party has a game on the answer that it has not lost |
| One of them dials again at its end (`80d22e6`) | It still fails if the party is told to wait. Any other refusal is now tried again, so a door that stayed shut would hang the test and not fail it |
| `a_watcher_that_loses_a_game_on_a_step_challenges_nothing_more` (`44e890b`) | The same assertions, on a game that begins while the process runs. The old set-up has the opposite outcome on purpose, and its own test. `up` waits for the watcher, so the answer is always a new one |
| `a_retry_with_no_key_pays_once_though_its_gateway_has_restarted` (`aff7276`) | Both assertions stand, but it waits for the purchase to be forgotten. A gateway that dies just after a response may give the same request the same answer, at no charge. A new test pins the other side |
| `stale-read-on-a-follower.patch` (`68a04cc`) | It plants the same fault, one entry early. *Measured:* run 8 breaks Linearizability |
| `sim` sets a ration of seats, and a watcher has its second key back | The first keeps seats open, as they were. The second adds runs with two keys, on cores for each |

## Tokens beside the log

A model that wrote none of it read every change to an existing test, simulator check and history rule from `6040f371` to `832ed8cf`. An earlier reading had found 12 that were looser, but its list was lost, so these may be others.
Each restored test passes, so none had been hiding a fault.

| Test | How it was looser | Now |
|---|---|---|
| `sim`'s salvages | The disks were lost only once the survivor had refilled | They are lost as soon as it has the entry, as before. Only its tokens are then excused |
| `sim`'s sales | Every order came on a connection that had had a sale | On one seed in four none does, as before |
| `random_damage_to_any_file_…`, `a_journal_cut_under_tables_…` | They no longer made an ordinary start, and a read that failed after a start counted as a refusal | Each damage also meets an ordinary start, which must refuse or give every row |
| `pruned_tokens_leave_every_export_…` | Deleted with its table. No other test pruned a snapshot's files | The same on games |
| `a_question_for_two_replicas_…` | One read could take two windows | Each has one |
| `extreme_fields_are_refused_…` | Any flaw of the payload passed, and most cases never reached the rules | Each names its flaw, and the rules meet each extreme header |
| `tokens_hidden_past_the_stated_length_are_noticed` | Deleted with the chunks | The same on payloads |
| `an_order_has_only_one_encoding` | Deleted | Every value of every byte, of an order and of its header |
| The tests of retention, and `answers_of_a_week_ago_…` | They compared only the output | The prompt too, by the start root |
| `among_a_million_games_no_check_moves_…` | A payload's allocations were averaged over its steps | Its peak is held to one check's limit too |
| `an_audited_purchase_delivers_only_a_right_answer_…` | Tokens were compared, and not roots | Both roots are held to `tollgate run` |
| Two tests of the gateway's `receipt.root` | They read the root at the judge | The response must state it too |
| `a_retry_with_no_key_pays_once_though_its_clients_close_…` | It removed the gateway's folder, and dropped "it is saved" | It runs with the folder too |
| `a_gateway_that_is_out_of_files_…` | The new purchase moved to a fresh gateway | A busy one must refuse it or have saved it |
| `a_true_receipt_is_borne_out_with_two_replicas_down_…` | Its successor has no signer that is down | `a_true_receipt_is_taken_though_two_of_its_signers_are_down` |
| `bad_input_gets_a_typed_refusal_…` | Its three transactions no longer shared a batch | They do |
| `a_request_that_is_never_finished_…` | A failure to connect counted as being hung up on | It connects first |

These stay as they are.

| Test | Finding |
|---|---|
| `any_number_of_users_leave_a_quarter_of_the_files_…` | **Weaker, with the product.** Of 64 places, greedy users leave 56 users served, and not 64. The old assertion allows no user a second request, which was the bug that `3f16e4a2` fixed |
| `sim` loses a third disk only once the last has refilled | Weaker, with the product: a replica now serves before it has its tokens, and the manual counts it as lost until then |
| `purges_its_log` has four deadlines, and `a_wiped_replica_takes_a_snapshot_…` up to five times the claims | Set-up. A claim takes a quarter of the log that it did. `the_log_stays_within_its_retention` is unchanged |
| Points of mixed order now verify | The rule changed on purpose, for batches. Those of small order are still refused |
| Eight tests of claims in pieces; two of audits that needed no fetch | Their mechanisms are gone |
