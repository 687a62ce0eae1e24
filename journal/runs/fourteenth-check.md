# The fourteenth check

Testers who wrote none of the system attacked release builds as separate processes, and each later wave attacked the fixes for the one before. They shared a 32-core machine, whose load was 23 to 465.
**Every wave found bugs, and four found lost data.** So more are likely. Each bug's entry has its runs.

| Build | Found | What held |
|---|---|---|
| `7b1fd436` | C24 to C26, W56 to W59, X37 to X39, and further cases of L13 and W22 | 712 disk errors and kills at random disk calls. Four runs of upkeep under load, and 1,400 stops at random moments. 1,973 audited purchases at twins |
| `f69b92e5`, `28ebfc64` | L29. Further cases of L17, W33, W57, C24, X13, X31 and X37 | X30, X33 to X36, W55 and W56. 29 random restores |
| `3891f682` | Further cases of W33, W57 and W58 | C25, C26, X31 and X37 to X39. A rolling upgrade under load. Nine restarts of a watcher after lost entries, in which all 775 lies fell |
| `e9eeece3`, `19bb3427` | A further case of L29 | L17, W58, X13, and W33 on a long link. 14 random restores |
| `b59defb6` | L30 | Four of the cases of L29 |
| `cbbb6538` | Two further cases of L30, which are open | Its first case. Eight random restores |

W59 was only read, and no tester's run was shown to reach W60's change.

Testers also read each changed test. Two had become weaker. A mirror's was mended. `a_start_makes_its_independent_reads_together` no longer covers the reads of seats and obligations. Another test now bounds those in a plain start, and none does in a start that changes its model.

## The outside check

| Build | Check | Seed | Load | Result |
|---|---|--:|---|---|
| `7b1fd436` | As saved at `b373414` | 56749 | 84 to 239 | **26 of 28 held.** `calm` and `chaos` broke `money` |
| | Its `unreachable` | 56749 | 220 | Held |
| | The project's | 161264 | 69 to 168 | 21 of 21. The other 21 were not run to their ends, for want of time |
| | Its `combined-attack` | 516609 | 199 to 465 | **Broke** `clock-waits` |
| | Its `combined-attack-full-cache` | 516609 | 147 to 292 | **Broke** `clock-waits`, and one attacker got no reply |
| `19bb3427` | As saved | 615316 | 70 to 236 | **27 of 28.** `calm` broke `money` |
| | Its `unreachable` | 792549 | 147 to 175 | Held |
| | The project's | 604623 | 70 to 236 | 42 of 42 |
| `b59defb6` | As saved | 569078 | 30 to 236 | **3 of 28.** The other 25 broke `money`, and nothing else |
| | The project's, eight at a time | 202883 | 120 to 236 | **41 of 42.** `storm` broke `watchers-never-lose` and `money` |
| `cbbb6538` | As saved | 838361 | 8 to 133 | **1 of 28.** The other 27 broke `money`, and nothing else |

The saved `money` [does not know W27's rule](thirteenth-check.md#the-outside-check). With only the payer of a fallen answer's pass changed, it holds on the records of the last three sets. The project's `money` holds on the first set's two.

**That `storm` kept its watchers paused for 33.2 s,** since it waits for 1,200 purchases, and their window and allowance come to 33. Two of them lost 64 games and three seats, which is [W25](../bugs/bug-W25-away-past-the-allowance.md). Every lie fell, and no right answer did.
Its `money` was off by 3,445 burned credits. That fits the fees of 39 resumed games, and was not confirmed to the credit.

**`clock-waits` goes by one reader, which is a stranger.** In the attacks it got no reply for up to 20 s, and the check took that for a judge that served nobody. By the same records, 191 to 275 purchases were served in each gap.
Log time does not wait for strangers. Verdicts, money and memory held in both. The check was left as it is, since a bonded reader would count among the parties of every scenario.

At `7b1fd436`, 118 of 67,680 purchases were paid twice, all after a retry with no key ([W22](../bugs/bug-W22-refused-and-charged.md)). It was 105 of 70,583 and 120 of 67,187 at the two later builds. None with a key was.

## Workloads

Each ran with `--history` and its own seed. The first group shared its ten cores with testers. "Readings" is the rule on clock readings ([T1](../bugs/bug-T1-clock-readings.md)).

| Build | Workload | Cores | Load | Result |
|---|---|--:|---|---|
| `7b1fd436` | `accomplices`, `audited-faults`, `every-fault-in-play`, `every-play`, `last-moment`, `long-answers`, `long-siege`, `lost-server` | 10 | 96 to 158 | Held |
| | `every-fault`, `failover`, `two-faced`, `cold-crowd` | 10 | 104 to 145 | **Failed** on readings alone |
| | `amnesia` | 10 | 130 to 160 | **Failed** on its limit, which was [X36](../bugs/bug-X36-narrow-for-ever.md), and on readings |
| | `siege` | 10 | 138 to 239 | **Failed** on its limit, with log time at a third of its pace. No right answer fell |
| | `siege-capped` | 10 | 238 to 316 | Starved, and ended by hand |
| A draft of X36's fix | `amnesia` | 10 | 205 to 227 | **Failed** on a freeze of 10.8 s |
| `3891f682` | `amnesia`, `siege` | 12 | 37 to 51 | Held |
| | `audit-rush` and `locked-out-buyer`, which first showed T3 and X3 | 12 | 55 to 129 | Held |
| | `peak-faults` | 12 | 37 to 85 | **Failed**, which was [W60](../bugs/bug-W60-moves-after-the-fall.md) |
| | The same, three times, to trace that. One had `--judge-cores 5` | 8 or 12 | 48 to 79 | Held |
| A draft of W60's fix | `peak-faults` | 8 | 60 to 72 | Held |
| `19bb3427` | `peak-faults`, `flood`, `surge-faults` | 12 | 85 to 209 | Held |

The other workloads were not run.

## Other runs

The simulator made 5,000 fresh runs from seed 881,000,000 at `7b1fd436`, and 4,500 from 883,000,000 at `19bb3427`. None failed. [Each fuzz target](../bugs/bug-X6-kernels-on-no-gpu.md#fuzzing) ran for ten minutes.

Three tests failed once each on cores that builds were using too, and were not traced. `two_laggards_and_two_empty_disks_get_the_state_from_its_one_holder` did not write 4 MiB of log within its minute.
`a_mirror_that_lies_is_left` and `all_five_replicas_move` each failed on a purchase, at a load of 400.
