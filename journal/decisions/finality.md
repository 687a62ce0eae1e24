# Finality waits for the watchers

Current. A report's one time is replaced by [reports-with-two-times](reports-with-two-times.md).

## The problem

With the only watcher paused for a third of its allowance, 36 of 40 lies became final. The default window is a quarter of the allowance, and finality waited for nobody.
[W40](../bugs/bug-W40-finds-lost-in-restarts.md) called that incurable, since a watcher that never finishes could keep every server unpaid. An allowance bounds that wait, as it bounds a game's. All 40 now fall.

Each seat reports a log time. An answer is final once its window has closed and half of its seats have reported past it, and a seat may challenge it until then.
[game-tree](game-tree.md) has the model check of that *frontier*. This entry is about wiring it in. Options marked "not built" were judged by reasoning, and have no measurements.

## The rules

| Question | Chosen | Not built |
|---|---|---|
| When does a frontier move? | In the next tick. A report only marks its model | In the report's own check. One move looks at every seat, and passing seats that were taken at different times takes a move for each. At 4,096 seats, three moves pass 1 ms |
| How is a model paid on its own? | The common cursor pays as before. A model that must wait gets a cursor of its own until it has caught up | A cursor for each model at all times reads every answer once for each model. A link from each answer to its model's next costs every claim a second write |
| How long are a held answer's tokens kept? | For the retention after its payment, as after a long game | Stopping the pruning cursor would keep every other model's prompts too |
| What does an upgrade do? | Each seat counts as taken at the upgrade. Older answers settle as they were sold, at their windows' end | Having older answers wait would start every seat on its allowance |

A held answer can still be challenged, so it keeps its collateral and its place under its server's cap. A busy server therefore stops selling during a long hold.
A wider default horizon would prevent that, but the horizon also bounds how long a cheater can stall. `tollgate_judge_finality_delay_seconds` shows a hold.

| Check | By the work meter | Instructions |
|---|--:|--:|
| A report (41 bytes) | 18 µs | 5,689 |
| Moving a frontier among 200 seats | 34 µs (calculated) | |
| The same among 4,096, which is the most | 408 µs | 500,598 |
| A timeout that forces an audit | 31 µs | 16,533 |
| A forced audit's pass, on the longest answer | 236 µs | 26,991 |

`cargo test -p tollgate-rules --test work -- --nocapture` prints these. A frontier's first price left only 9% to spare, and was raised by half.

## When a watcher gives up

A seat reports only as far as it has checked, and past a lie only once the judge has answered its challenge. The question is how long one that is behind holds its report back.

| Policy | After an absence | If it is slower than the market for good |
|---|---|---|
| Until a quarter of the whole allowance is left. The first design, not built | One that returns with less than that gives up every lie at once | Payments are 3 hours late once, and its allowance then stays at a quarter (calculated, at the defaults) |
| For a window of its own running time. Not built | Too short if catching up takes longer than a window | No delay. But a burst that it could have got through is lost |
| **A share of what is left:** three quarters after an absence, and otherwise one | It always has time to catch up in | Payments are 1 hour late once, and its allowance grows back |

The last column matters because `--share` is 1 by default, and no one watcher can check a large market. `watcher/src/reports.rs` is the policy, and every `Watcher` runs it.
Each look costs the judge two queries and a report, and one more query if the watcher has a backlog. A seat looks four times a window and at least once a minute, and more often while it holds back.

## The forced audit

A timeout says nothing of an answer, yet it made a lie final if the window had closed. It now opens an audit, if the answer has had none.
The price stays locked out of the part of the bond that would be burned, so nobody loses more than before. If the only watcher has lost its seat too, the audit waits for it as any other does.

An answer's row lacks its cache root. The first design had a pass carry two more roots for that. Instead the judge reads the task from the answer's tokens, which are kept while it is pending, and derives the claim's root again. No player had to change.

No audit is forced on a model that has never had a seat. There one bond would hold an honest server's payment for 7 days, and nobody would replay anything.

## Under faults

Three local markets each had a window of 3 s and an allowance of 240 s. For 75 s of sales, the only watcher was paused, killed or wiped for 2 to 7 s at a time, with 0.1 to 2 s between.
Through 43 such faults, all 742 lies fell and all 2,181 right answers became final. There was no control run.

## Faults on the way

| Fault | Found by | Now |
|---|---|---|
| An answer counted as late only if its model's own cursor paid it. If the frontier moved before a lagging common cursor came, its tokens went too soon | Random play, seeds 11 and 16 | Each model notes when its frontier last moved late |
| A watcher that came back on a slower machine left its seat before its first challenge, and every lie that it held became final. So did one that was stopped while it caught up | Reading | It [suspends its seat](../runs/sixteenth-check.md#a-stop-in-good-order-let-lies-through) |
| A check left its answer to any replay in hand. A wrong orphan is not challenged, so a cheater that was late in an accomplice's game escaped the check | Reading | A check gives way only to an audit |

## Limits

- Seats with `--share 0` report at once. If they are half of the seats, nothing waits for those that check.
- A flood that outlasts a watcher's holding back still buries lies, but for those that are audited.
- On a model whose seats have all gone, one lost bond holds an answer for the audit's wait.
