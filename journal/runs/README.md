# Runs

Measurements, independent checks and attacks. Each is of the code of its day, and [the manual](../../docs/performance.md) has the current figures. [benchmarks](benchmarks.md), [machines](machines.md) and [capacity](capacity.md) were pages of the manual, and are kept as they stood.

| The game | |
|---|---|
| [attack-on-the-tree](attack-on-the-tree.md) | An independent attack on the tree and its fingerprints: what fell, what held, and which tests had lost strictness |
| [game-tree-simulation](game-tree-simulation.md) | What the adversary and the simulator found in the tree and its player, and the warning that volunteers need |

| The judge | |
|---|---|
| [fault-workloads-of-0.2](fault-workloads-of-0.2.md) | 31 workloads with their histories, and a siege that passed 1 GiB |
| [stalled-storm](stalled-storm.md) | Why the tree takes a stalled storm from 124 s only to 104 |
| [storms-by-turns](storms-by-turns.md) | Six storms beside the last release, and which of their goals are met |
| [where-the-time-goes](where-the-time-goes.md) | The storm on 60 machines and the fleet on 149, phase by phase, beside their limits |
| [real-traffic](real-traffic.md) | The goals at realistic sizes and rates, with every run |
| [real-fleet](real-fleet.md) | The whole target on separate machines, a region cut off, and a power cut: nothing lost, and the rate missed |
| [proof-at-scale](proof-at-scale.md) | The target through faults, distance, lost power and an hour of time; and the whole fleet, which misses it |
| [fifty-million](fifty-million.md) | The same store at three and a half times that |
| [cost-of-closing-the-holes](cost-of-closing-the-holes.md) | What the meter, credit and overflow checks cost a storm, and where the judge's extra time goes |
| [cost-of-right-answers](cost-of-right-answers.md) | What the one store, sealed evidence and the new clock cost a storm and a purchase, and 18 workloads run on them |

| The parties | |
|---|---|
| [selling-roofline](selling-roofline.md) | A 1.7B model's sales against the hardware's limit, and llama.cpp |
| [cost-of-a-request](cost-of-a-request.md) | What a gateway adds to the first token, and where a saturated one spends its core |
| [missed-planted-bugs](missed-planted-bugs.md) | What the simulator lacked. Loosened checks were restored too: of [money and moves](loosened-checks-money-and-moves.md), [disputes](loosened-checks-disputes.md), [selling](loosened-checks-selling.md), [the books](loosened-checks-books.md), [the clock](loosened-checks-clock.md) and [lost disks](loosened-checks-history.md). [The last review](loosened-checks-last-review.md) restored two more |

| Speed | |
|---|---|
| [baseline](baseline.md) | The first system that worked |
| [storm-bounds](storm-bounds.md) | What bounded the storm then, and the choice of arity |
| [storm-second-pass](storm-second-pass.md) | From 1.65 s to about one |
| [storm-third-pass](storm-third-pass.md) | Why followers did not make it quick, and where its time goes |
| [storm-fourth-pass](storm-fourth-pass.md) | Why no change to the leader's pipeline helps, and what 0.4 would take |
| [tail-of-open-faults](tail-of-open-faults.md) | Why that workload's verdict p99 is 70 s, and a backup that waited to be called |
| [receipt-time](receipt-time.md) | Where a receipt's milliseconds go |
| [etcd](etcd.md) | A goal that was missed, and why |

| Finding what is wrong | |
|---|---|
| [fresh-seeds](fresh-seeds.md) | What 30,000 fresh runs and the fuzzers found, and ticks between regions |
| [fresh-seeds-and-the-manual](fresh-seeds-and-the-manual.md) | Two freezes in 21,300 more, the outside cases, and the manual followed from the package |
| [review-of-replaced-tests](review-of-replaced-tests.md) | Whether changed tests and the new measure of the 1 ms are as strict, read independently |
| [attacks-repeated](attacks-repeated.md) | The outside attacks run again, with memory, pace and latency under them |
| [attacks-on-the-new-rules](attacks-on-the-new-rules.md) | Followers, the schedule, standbys and seats, attacked independently; and the tests that changed with them |
| [replica-faults](replica-faults.md) | Five real replicas under faults |
| [attacks-on-audits](attacks-on-audits.md) | Audits, the signed log, mirrors and pruning, attacked by a reader who wrote none of them |
| [attack-on-buying-and-selling](attack-on-buying-and-selling.md) | Gateways, servers, imports and counted lengths, attacked independently. Open: a crowd of long chats with no limit can be given up halfway |
| [audit-of-the-machine](audit-of-the-machine.md), [audit-of-the-rules](audit-of-the-rules.md) | Independent attempts at a wrong verdict |
| The [second](second-check.md), [third](third-check.md), [fourth](fourth-check.md), [fifth](fifth-check.md), [sixth](sixth-check.md), [seventh](seventh-check.md), [eighth](eighth-check.md), [ninth](ninth-check.md), [tenth](tenth-check.md) and [eleventh](eleventh-check.md) checks | Recorded histories held against each promise, independently |
| The [twelfth](twelfth-check.md), [thirteenth](thirteenth-check.md), [fourteenth](fourteenth-check.md), [fifteenth](fifteenth-check.md) and [sixteenth](sixteenth-check.md) checks | Testers attacked every part, and then the fixes |
| The [seventeenth](seventeenth-check.md) check | Every token is read back while disks are lost, refilled, damaged and restored |
| The [eighteenth](eighteenth-check.md) check, and [its fault workloads](final-fault-runs.md) | A leader whose segments hang, and buyers who retry in waves |
| The [nineteenth](nineteenth-check.md) check | The failed scenarios again, four new ones, and fresh simulated runs |
| The [twentieth](twentieth-check.md) check | Every scenario on one seed, the scripts of known bugs, and the leads that are left |
| The [twenty-first](twenty-first-check.md) check | PostgreSQL, customers' keys, redemptions, upgrades and the manual, tried from outside |
| The [twenty-second](twenty-second-check.md) check | The scenarios on two seeds and unstarved cores; payments, closed histories, cached prices and proofs under faults |
| [check-of-the-one-store](check-of-the-one-store.md) | An independent record of purchases, retries, limits and books under faults, and a reading of the checks that changed with them |
| [fault-runs-with-mirrors](fault-runs-with-mirrors.md) | Every fault workload on three builds, and why a starved watcher forfeited |

| Others | |
|---|---|
| [benchmarks](benchmarks.md) | Benchmarks |
| [capacity](capacity.md) | What a 7B marketplace needs |
| [cost-of-the-durable-books](cost-of-the-durable-books.md) | What the durable books and their neighbours cost |
| [cost-of-the-refactoring](cost-of-the-refactoring.md) | What the new layout cost |
| [failed-workloads](failed-workloads.md) | The workloads that had failed |
| [last-review](last-review.md) | A trial and review of the last changes |
| [machines](machines.md) | On separate machines |
| [books-after-their-fixes](books-after-their-fixes.md) | The books after the fixes of F14 to F34 |
