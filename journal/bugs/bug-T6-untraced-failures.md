# T6: failures that were never traced

**Found by** the first survey's reading of the project's own records, which gathered them from earlier runs.

Open. [Three kinds were repeated and traced](#more-repeats). These are the old failures that could have been lost data, a wrong answer or a hang. None left a history, so none can be traced now; each can only be repeated. None showed an acknowledged act that was lost.

| Failure | Does a fixed bug explain it? | To repeat it |
|---|---|---|
| In six of 13 starved runs [a server forfeited right answers](../runs/fault-runs-with-mirrors.md#the-twelve-forfeits) | Probably [T2](bug-T2-unfinished-purchases.md). A starved run on the old driver reported such forfeits, and by its history they were lies. [T3](bug-T3-one-connection.md) also cost starved servers right answers. See the repeat below | `taskset -c 0,1 tollgate load workloads/peak-faults.json --history h.jsonl`, on a busy host |
| Twelve forfeits of a starved watcher with 50 keys | No. It is outside the promise, which needs the floor speed for each key. [W13](bug-W13-two-keys.md) has the keys take turns only up to 16. With one key in each process, 8 starved runs had none, against 11 of 30. [Repeated below](#more-repeats) | The same workload, with the watchers' process held to 0.3 of a core by `SIGSTOP` and `SIGCONT` |
| Lies that became final in those runs | In part. The watchers could not check everything inside the window, which no fix changes. Restarts also repeated their checks, which was [W15](bug-W15-skipped-lies.md) | As above |
| Simulated forfeits at seeds 910001283, 910004211 and 910012251 | Yes, [W13](bug-W13-two-keys.md), for the last: it fails with that fix taken out. The other two had the same watcher with two keys, and other changes have since altered their runs | `tollgate sim --seed 910012251 --runs 1` |
| [The clock moved once](../decisions/bonded-parties-first.md) in the test of too many parties | Unknown. Two causes were closed at the time. If it was real, deadlines ran against a party that was kept out | judge `of_too_many_parties`, many times on a starved machine |
| [17 purchases were rejected](../decisions/replays-on-all-cores.md) in `7b-storm.json` | It needs no bug. Every contested answer there is a lie, and a purchase counts as rejected if its answer falls before delivery. `load` fails a run in which a right one is rejected, and that run failed only on the clock's readings | That workload on `smollm2`, with `--cache-mib 360` |
| Starved runs that [missed their limits](../decisions/mirrors.md) with purchases unfinished | No bug is known. They ran at load averages near 100, and were cut off while the judge still took claims. A purchase that hangs was not ruled out | `market.json` on a busy host, with a longer `limit_s` |
| After a power cut at full rate, some of the fleet [kept losing their replica](../runs/benchmarks.md) | Perhaps [W4](bug-W4-slow-reads.md), in which a client gave up slow work and asked again. That is a guess, since the run was never checked | `fleet.json` on separate machines, with `--history` |
| [Elections with no fault](../decisions/open-disputes.md), three times | No. They came under overload, and an election costs only time | `cargo bench -p tollgate-judge -- games 120000` |

## One repeat

`peak-faults.json` ran once on two cores, at a load average of 140 to 230. It was stopped at 348 s, before its own limit and its final reads, so `check` could not judge it. Its history was read by hand.
All 8,000 contested answers had settled. None of the 40,971 right answers that had settled was overturned, and 6,399 of the 6,400 lies were.

The other was an `output` lie, and became final. Its buyer had got the very tokens that were claimed. That is what happens when the false stream never arrives and [nothing is wrong](bug-T2-unfinished-purchases.md),
but the run ended before the driver could show the claim to be right. Starved servers also failed to serve 551 purchases.

## More repeats

**The clock and too many parties.** `of_too_many_parties` passed 30 times of 30, at load averages of 105 to 190 on 20 cores. Some runs had a low priority too, and one took 302 s where the quickest took 29. The clock never moved out of turn.

**`peak-faults.json` on two cores** ran twice at `551bab3`, with a limit of 900 s. The second run's purchases slowed to 2 a second after the first 40 s, so that it could end. Both failed, and in neither did a right answer fall.
Both also broke the bound on a freeze, with 14.8 and 13.7 s. In the second, five starved replicas took 3.5 s to restart and elect a leader, which was then wiped. The next was cut off for 5 s
while that replica and a restored one were still rejoining, so there was no majority. The bound counts a replica as back once it has been started. The first run's was not looked into.

| | Purchases go on at 230 a second | They slow down |
|---|---|---|
| Ended | Not by its limit | With all 8,000 contested answers settled |
| `output` lies that became final | 110 | 153 |
| Other lies that became final | 0 | 0 |
| Watchers' forfeits | 0 | 14 |

**The 153 were harmless.** For each, the driver ran the order itself, and both the claim and what the buyer got had the right root. So the false stream was never delivered, as had been guessed of the one lie above.

**The 110 were the buyer's overload.** None of those purchases had ended, so no user had wrong text. But for 88 the buyer held signed tokens that the claim lacked, and filed them after the window of 40 s had closed.
`load` puts no limit on purchases under way, and over 100,000 were, in a process with a fifth of a core. A client has 1,024 queries out at once, and the rest wait in one line. About 150 a second were answered.
A contradiction needs two reads, and both waited in that line. By reading, a purchase that waits there for 30 s gives up, and `load` starts it again at the back. That fits the settled answers standing at 3,659 for minutes while new purchases went through.
A shipped gateway has 1,024 places for requests, or with many users one each and 512 more, and refuses the rest. **But a contradiction's reads did not go ahead of other reads there either.** That was reproduced, and fixed as [W32](bug-W32-evidence-waits-in-line.md).

**The 14 forfeits were of the process with 50 keys.** Two keys each lost the same seven games, and those lies fell to the other keys. In the game that was followed, the process had the pick 42 s before those two sent it, since one key played it then.
The other 49 owed it too, among thousands. The process sent about 2,000 picks a second in all, or 40 for each key, where a key is guaranteed 800. The judge answered those batches within 1.4 s.
The keys sent that pick one after another over 11 s, and the last two were late. So the judge was right, and the run was [outside the promise](../../testing/attacks.md), which is for at most 16 keys in a process that has the speed for each.

## Newer failures

### A server's memory

In [`combined-attack`](../runs/eleventh-check.md) a server grew steadily from 72 to 288 MiB, with 264 steered answers pending. **A cache that is filling does that, and it levels off.**

A server keeps one thing for each pending answer: its run and its transcript, in the cache of traces. That holds the steering three times, or twice once the run is shed, and each copy is charged.
The cache has a sixteenth of the process's limit, unless `--cache-mib` says otherwise. The outside check gives 256 MiB to a server that has 1 GiB.

Servers with that limit sold the scenario's steered answers, in a window of 30 minutes. They were release builds of `7467c958` on four cores, and each run was ended after five minutes or so, with no verdict.

| Seed | Load | Cache, MiB | Full after | Sold in all | Resident MiB at the start, when full, and at most |
|--:|--:|--:|--:|--:|---|
| 724517 | 42 to 113 | 64, the default | 436 | 2,243 | 53, 128, 129 |
| 724517 | The same | 256 | 1,524 | 2,275 | 54, 338, 367 |
| 53418 | 93 to 162 | 256 | 1,430 | 2,424 | 53, 343, 354 |

A sale is charged 0.17 MiB, and takes 0.19. The second server's memory crept up by 29 MiB while whole runs gave way to shed ones. Only the first sold enough to replace its cache several times.
The figure of 0.8 MiB a sale counted only steered sales, and that server also had half of the ordinary trade. A fourth server with that mix grew from 53 to 173 MiB in 1,007 sales, of which 110 MiB were charged to its cache.
The attack itself was not run again. Its `levels-off` will fail whenever this cache is still filling in the last third.

advocate `answers_that_stay_pending_keep_to_the_budget_in_allocated_bytes` holds the charges against the allocator. They are short by 0.2% for the longest steering, and by 8% for answers of one token. It fails if a transcript's steering is not charged.

### Overload

`overload.json` once left five purchases unfinished at its limit, and once froze log time for 10.2 s, on a draft of [X7's fix](bug-X7-slow-start-in-a-flood.md).
It ran again with `--history`. The judge and the parties shared four cores with builds, so every run was starved.

| Build | Limit, s | Load | Longest freeze, s | |
|---|--:|--:|--:|---|
| `7467c958`, release | 240 | 111 to 136 | 3.5 | Held. Its last purchase took 222 s |
| Before C23's fix, optimised debug | 240 | 140 to 173 | 4.6 | **Failed**: it was still selling at its limit, with 43,615 answers |
| The same | 720 | 153 to 431 | 7.8 | **Failed**: nothing was sold in the last 500 s, and the freeze was over 5 s |
| With the fix, optimised debug | 720 | 250 to 350 | 9.5 | All 60,114 purchases ended, the last after 540 s. **Failed** on the freeze alone |

That last run still sold nothing for two spans of two minutes, which [later runs explain](#three-more-runs-of-the-overload). The runs with a limit of 720 s were for tracing, and the workload's own limit has not been tried with the fix.

**There was a hang, which is fixed as [C23](bug-C23-reads-given-up-in-line.md).** It needs tens of thousands of purchases, so it does not by itself explain five. It does make a run late.
And a purchase that is declined sleeps for half of its age, so one that is declined at 155 s may sleep past the limit of 240. That fits the five, but their run left no history.
By reading, every other wait of a purchase is bounded, in real time or in log time, but for a disk that hangs.

The freezes grew with the machine's load. In the runs with 7.8 and 9.5 s, the busiest replica had under a quarter of a core.

### Three more runs of the overload

These were optimised debug builds with [X18's fix](bug-X18-slow-after-a-split.md), on four cores that builds were using too, with `--judge-cores 1`. Each replica's status was read twice a second.
All three overturned every lie and no right answer, and all **failed** on the limit of 240 s.

| | Load | Longest freeze, s | Purchases unfinished |
|---|--:|--:|--:|
| First | 133 to 242 | 4.97 | 29,526 |
| Second | About 225 | 9.9, **failed** | 47,933 |
| Third, with the change to the client below | 102 to 270 | 11.1, **failed** | 47,997 |

**The freeze is a crawl, and is not X18.** No run had an election after the first, or a snapshot, and the leader never held the clock for its door, for absences, for followers or for want of calls.
In the worst 10 s of the last two runs the leader had a tenth of a core, and applied 10 to 13 entries a second. Log time rose all along, by 40 ms about every 400 ms.
That is the tick rule: on a slow judge one tick is in flight at a time, and it adds at most 40 ms. So the bound of 5 s breaks once ticks are over 200 ms apart.

[No fix is possible](#no-clock-keeps-both-rules). Longer or overlapping ticks would charge parties for the judge's slowness, which `ticks_go_singly_while_the_rules_are_slow` forbids, and could cost a verdict where this costs time.
That holds while moves wait. [Otherwise a second tick may go](#a-second-tick).

**The minutes without a sale are the buyer's.** Log time kept pace in them. For the first minute or so it examined claims that it owed a look, and it makes no order while many of those are late.
After that, in the third run, it made about 900 reads a second with some 40 under way, and hardly a purchase ended. The rest is by reading.
Each open purchase looks for a claim every few seconds, so with tens of thousands some look is always late. Other reads then go 16 at a time, and each purchase needs two from that line before it orders again.
A shipped gateway's places keep that line short.

In the second run's profile, much of the buyer's time went on waking every waiting purchase whenever a look became late or ended. The third run woke them only when their wait was over.
That took the waking out of the profile and did not end the stall, so it was not kept.

### No clock keeps both rules

- **Pace.** Log time gains a second in every five, however slow the judge is. `load` asks for this.
- **No charge.** The judge's slowness counts against nobody. A party that takes no time of its own pays at most one tick, 40 ms, for each small batch. Its deadlines are reckoned from that rate (`Settings::service_time`).

Let each commit take `c`. A batch is answered only after its commit, since an answer must survive two lost replicas. Take a party that keeps `k` batches in flight, and sends the next the moment that one is answered.
In 5 s it has at most `k * 5 s / c` answered, and it waits for the judge all that time. So the second rule allows 40 ms for each of those, while the first demands 1,000 ms in all.
Both hold only if `c` is at most `k * 200 ms`. The argument does not depend on how ticks are sized, overlapped or timed.

| The party | No clock keeps both once a commit takes over |
|---|--:|
| Needs each answer before its next batch | 200 ms |
| Keeps two in flight, as the guaranteed rate assumes | 400 ms |

The overload's worst ticks were about 400 ms apart. A larger charge for each batch only moves the limit: with commits of 50 s, the first rule spends a whole response window of 10 s on one move that was sent at once.
The brief says that stalls extend windows, and sets no pace. So the first rule is the one that gives way, and a run that breaks it shows a judge with too little machine.

judge `however_slow_the_commits_a_party_pays_no_more_than_a_tick_for_each_batch` runs both parties. It checks that the second rule holds, and that what they have paid for in 5 s is under a second.
Its first case has the disks of the expected failure, which stays as a record of the limit.

Two designs can pass that expected failure, and neither is in.

- **Two ticks in flight.** This was tried. The clock kept its pace, and charged the first party 1,240 ms for batches worth 800. `ticks_go_singly_while_the_rules_are_slow` did not notice, and the new test did.
- **Full pace while no party has a batch in flight.** This was not built. The test's judge is idle, so it would pass. An overloaded judge is never idle, so the runs above would not. And a party that waits for a slow read, or for word of its turn, would pay for the wait.

### The clock and a crowd in disputes

door `log_time_stands_still_while_there_is_no_room_for_all_parties_that_are_in_disputes` failed once at a load of 400: log time moved from 7312 to 7905. **By reading, the test is at fault.** That run was not repeated.

A crowd holds the clock for 12 s or more, and then lets it run for the rest of a round of 2.5 s. The test read log time after each 500 ms on the meter `door_held_clock_ms`, and expected at most two spans in a row to see it move.
But that meter also counts the holds of the leader's probe, which begin whenever a dial takes 300 ms. On a starved machine those fill span after span while the clock rightly runs between them. A gain of 593 ms is well within a round.
It now counts only the crowd's holds, and so does `of_too_many_parties`, whose one failure may have had the same cause.

Both still fail if the crowd's hold does not stop the clock. A reviewer found that they no longer read the operator's meter, and they now do.

### Processes that ended with no word

`verify` once ended in silence in restores `a_challenger_does_not_take_the_answer`, which then passed 40 runs of 40. A process of the adversary's tests once did so too, at a load of 260.
Neither left an exit status. A tester saw a paused process get SIGHUP when the shell that had started it ended, which would explain both and the [gateway that vanished](../runs/twelfth-check.md#not-traced). That was not shown.

Six tests of the gateway also failed on two shared cores that were being stopped again and again, at a load of 260. They left no detail, and passed in every later run.

### A port that was taken

mirrors `five_replicas_that_go_back_to_old_disks_are_caught` once failed as its cluster started, since the gateway's port was in use. Other clusters, outside the tests, were running on that machine.
The test of metrics gave up its claim on a block of ports as soon as it had started a standby there. A cluster could then take that block, and choose its first port before the standby had bound it.
That fits the port and the moment, though who held it was not seen. The test now keeps its claim, and each wait for such a service asserts that its block is claimed. That assertion failed before the change.

## A siege on one core

An independent test under load put five replicas on one core, with 30,000 false challenges over 60 bonded connections. Log time took 5.2 s to gain one. Two things that were not parties' work had a part in that.

| Cause | Fix | Test |
|---|---|---|
| The leader's dial of its own port was timed by the wall. On a starved core every dial took over 300 ms, and stopped the clock for `port_unreachable` | A dial may take 300 ms of log time, which is what a jammed port could cost before | judge `a_slow_judge_gains_as_much_log_time_in_a_dial_of_its_port_as_a_quick_one` |
| With `--time-checks`, the control loop had 18% of a profile. Each of fifteen threads gave it a sixteenth of the time whenever it had no job, though their core was full | It gets no spare time while log time runs at under three quarters of its pace | judge-state `the_control_takes_no_spare_time_while_log_time_runs_slow` |

The first fix at first let each new leader add 300 ms with its port jammed, where its grace had covered the dial. `log_time_stands_still_while_the_leader_accepts_no_connection` failed once on a starved host, where log time went from 305 to 621 ms.
Until a leader's first tick, the dial is timed by the wall as before (`a_new_leader_whose_port_is_jammed_adds_no_log_time`).

It was also the first guess, and it did not cure the run: in debug builds, the longest freeze was 5.9 s before it and 7.7 s after. That build also had [a mistake that could raise credit under overload](bug-N29-regions-has-never-passed.md), and [spare requests by real time](bug-B151-failover-waits-for-the-clock.md).
The profile then showed the second. In a release build with neither fix, the freeze was 5.3 s, and with `--untimed` log time kept at least 0.4 of its pace for the 65 s in which the cores were quiet.
When other work then took those cores, the replicas held eight elections in 25 s, and log time stood still.

Each figure is from one run. With both fixes, the siege [lies at its limit](../runs/failed-workloads.md#the-siege).

## A second tick

The proof above needs a party whose moves wait. A judge that has slow disks, or is buried in claims, often has none, and crawled all the same.

**Fix.** After two commits of 160 ms or more, a second tick may follow 160 ms behind the first, if no batch with a deadline is queued or in flight at the leader.
That keeps a quarter of the pace with commits of up to 320 ms, and a fifth up to 400. The guaranteed rate already allows for two ticks in a round trip.

| Tried first | Why not |
|---|---|
| Up to six in flight | `ticks_go_singly_while_the_rules_are_slow` failed. With it, `surge-small` ran at 0.22 of the pace once its games were over, for 0.18 |
| Two, with the second timed like any tick | The same test failed. The second settled along with the first, seemed quick, and opened the pipeline between sites |

**Cost.** On such a judge, a read or a claim takes up to twice as much log time, and a stall costs 80 ms for 40.

**Tests.** judge `log_time_gains_a_second_in_five_though_every_commit_takes_a_quarter_of_one` was an expected failure, and passes. `ticks_that_have_been_overlapping_cost_a_reply_no_more_than_one` holds the other rule, and the model check has a scope with no moves.
sim `five_slow_disks_leave_log_time_a_fifth_of_its_pace_while_nobody_moves`. Expected to fail: judge `log_time_gains_a_second_in_five_though_moves_wait_for_slow_commits`.
