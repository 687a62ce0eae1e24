# The fifteenth check

The judge's clock governor, its choice of a leader, its queues, its connection slots, founding and recovery had all been rewritten. This check was made by a tester who wrote none of that.
It compared the new manual with both lists of promises, added eleven scenarios to the outside check, and ran each scenario below on a fresh seed.

## Two checks that were wrong

**The outside check took an answer that had ended early for a wrong one.** `narrow-links`, seed 703966, broke `right-stands` and `wrong-falls` on purchase 536.
That was a stream with no key, which its buyer closed after the first tokens. Its claim had 15 of 48 tokens, and exactly the root of `tollgate run --max-tokens 15`. The manual allows that.

| Option | Verdict |
|---|---|
| Run the reference at whatever limit the claim has | A gateway that cut any answer short would pass |
| Take any claim that is the start of the reference | It says nothing of the root |
| **Use the claim's limit only where the record shows that such a stream was closed** | Chosen |

The new check `early-ends` holds every other claim to its request's limit. `pays-once` leaves out a short answer only if its buyer had got tokens of it. Seventeen more ways to spoil a record are each caught.
A buyer that closed a stream with nothing read may still have been sent tokens. Its claim may then be short, but only if it came within half a second, which is the rule that `pays-once` already had for a response that crosses a hang-up.

A wrong guess: that 400 tokens would be long enough to cut. `tiny` makes that many between two reports, so only 6 answers ended early. With 1,200 tokens it was 16. No check here says how soon a run stops.

**The simulator's check of pace did not know of the pause for absent parties.** In `siege`, seed 146, the server and both watchers are paused or cut off together for 4.4 s. The manual says that log time then waits, and the check counted that towards a freeze of 7.4 s.
It now excuses the time for which the faults in force keep more bonded parties silent than heard. It excuses no grace after that, and never goes by the leader's own reason, which would excuse [a clock that waits in vain](../bugs/bug-clock-waits-for-a-party-that-waits-for-it.md).
In that run the next leader pauses for absent parties once more, just after all are back, and log time stands still for 1.4 s from the hand-over. The first guess was stale presence, as in X19. Printing every headcount showed that it was not.

| True time, s | Leader | Present | Absent | Log time |
|---|---|---|---|---|
| 5.22 to 6.80 | judge-0 | 2 | 3 | Paused |
| 6.88 to 9.28 | judge-1 | 2 | 3 | Paused. judge-1 earns 2.4 s of grace |
| 9.36 to 9.60 | judge-0 | 2 | 3 | Paused. judge-0 earns 0.3 s, having run out its earlier grace as a follower |
| 9.60 to 9.92 | judge-0 | 3, then 4 | 2, then 1 | Paused for that grace |
| 9.92 to 10.36 | judge-0 | 4, then 5 | 1, then 0 | Runs |
| 10.44 to about 11.6 | judge-1 | 5 | 0 | Paused for the rest of judge-1's grace |

After an outage, `OutageBudget` waits for the remaining parties for as long as it has paused, up to 3 s. Each replica keeps its own count, which also runs down while it follows. One leader throughout would have paused until 12.6 s, so the second pause is within the design.
But grace does not pass from leader to leader. One that takes over just before an outage ends waits less: 0.3 s here, in place of 3 s. Parties that are slow to return then spend the difference from their allowance, as any minority that is cut off does.

## The runs

`613bc94b` is the last build. All ran on 8 cores that other runs shared, of a 32-core machine. The two earlier builds were test builds. The load is that machine's, at the start and the end of each run. Workloads ran with `--history`.

| Build | Scenario | Seed | Load | Result |
|---|---|--:|---|---|
| `33509b9b` | `early-ends` | 751087 | 83 to 88 | Held |
| `33509b9b` | `narrow-links` | 463526 | 87 to 88 | Held |
| `33509b9b` | `restore` | 172517 | 73 to 87 | Held |
| `33509b9b` | `narrow-idle` | 590706 | 83 to 243 | Held |
| `33509b9b` | `salvage` | 919275 | 73 to 282 | Held |
| `33509b9b` | `narrow-failover` | 382935 | 243 to 323 | Held |
| `33509b9b` | `stalling-leaders` | 913862 | 282 to 305 | Held |
| `33509b9b` | `unmounted` | 229602 | 144 to 323 | Held |
| `33509b9b` | `stand-ins` | 79961 | 148 to 305 | Held |
| `33509b9b` | Workload `failover` | 915 | 144 to 144 | Held |
| `33509b9b` | `narrow-all` | 22093 | 112 to 148 | Held |
| `33509b9b` | `shifting-ways` | 555969 | 120 to 144 | Held |
| `33509b9b` | `narrow-peers` | 844040 | 112 to 113 | Held |
| `33509b9b` | `salvage-behind` | 208098 | 112 to 120 | Held |
| `33509b9b` | `crowded-failover` | 552533 | 105 to 113 | Held |
| `33509b9b` | Workload `amnesia` | 403106 | 85 to 112 | Held |
| `33509b9b` | `nemesis` | 749610 | 69 to 105 | Held |
| `33509b9b` | `storm` | 157969 | 39 to 85 | Held |
| `33509b9b` | `deaf-leader` | 2231 | 39 to 69 | Held |
| `33509b9b` | `amnesia` | 206742 | 39 to 89 | Held |
| `33509b9b` | `gateways` | 367878 | 39 to 91 | Held |
| `33509b9b` | `query-flood` | 316328 | 89 to 123 | Held |
| `33509b9b` | Workload `peak-faults` | 542372 | 86 to 91 | **Failed** |
| `33509b9b` | `early-ends` | 158840 | 123 to 124 | Held |
| `33509b9b` | `unfinished-calls` | 347249 | 93 to 124 | Held |
| `8cb295c5` | `salvage-behind` | 20267 | 93 to 116 | Held |
| `8cb295c5` | `nemesis` | 585773 | 86 to 155 | Held |
| `8cb295c5` | `rolling` | 759581 | 116 to 212 | Held |
| `8cb295c5` | Workload `every-fault-in-play` | 648447 | 155 to 212 | Held |
| `8cb295c5` | `hung-disk` | 978985 | 101 to 212 | Held |
| `8cb295c5` | `narrow-in` | 405876 | 150 to 212 | Held |
| `8cb295c5` | `sdks` | 51173 | 106 to 150 | Held |
| `8cb295c5` | `narrow-out` | 283822 | 78 to 106 | Held |
| `8cb295c5` | `same-name` | 509335 | 98 to 101 | Held |
| `8cb295c5` | Workload `flood-transfers` | 937070 | 78 to 105 | **Failed** |
| `8cb295c5` | `lose-two` | 565097 | 98 to 130 | Held |
| `8cb295c5` | `move-back` | 750910 | 105 to 121 | Held |
| `8cb295c5` | `replace` | 644310 | 106 to 130 | Held |
| `8cb295c5` | `rotten-replicas` | 964243 | 86 to 121 | Held |
| `8cb295c5` | `partitions` | 557385 | 77 to 106 | Held |
| `8cb295c5` | `one-way` | 538594 | 63 to 86 | Held |
| `8cb295c5` | `crowd` | 38499 | 58 to 77 | Held |
| `8cb295c5` | `minority` | 112075 | 47 to 63 | Held |
| `8cb295c5` | Workload `surge-faults` | 459551 | 58 to 157 | Held |
| `613bc94b` | `chaos` | 276928 | 47 to 110 | Held |
| `613bc94b` | Workload `peak-faults` | 151298 | 67 to 110 | Held |
| `613bc94b` | `nemesis` | 75299 | 71 to 157 | Held |
| `613bc94b` | `storm` | 538062 | 24 to 71 | Held |
| `613bc94b` | `replicas` | 908522 | 22 to 67 | Held |
| `613bc94b` | `early-ends` | 636590 | 24 to 36 | Held |
| `613bc94b` | `salvage` | 464039 | 21 to 32 | Held |
| `613bc94b` | `false-auditor` | 209096 | 34 to 36 | Held |
| `613bc94b` | `shifting-ways` | 508414 | 13 to 32 | Held |
| `613bc94b` | `narrow-idle` | 500854 | 13 to 34 | Held |
| `613bc94b` | `amnesia` | 591550 | 13 to 14 | Held |
| `613bc94b` | `gateways` | 93641 | 13 to 14 | Held |
| `613bc94b` | `stalling-leaders` | 157684 | 14 to 18 | Held |
| `613bc94b` | `servers` | 166242 | 14 to 20 | Held |
| `613bc94b` | Workload `failover` | 711614 | 18 to 24 | Held |
| `613bc94b` | `sdks` | 109574 | 20 to 23 | Held |
| `613bc94b` | `unmounted` | 851248 | 24 to 108 | Held |
| `613bc94b` | `crowded-failover` | 73744 | 23 to 42 | Held |
| `613bc94b` | Workload `amnesia` | 668540 | 48 to 108 | Held |
| `613bc94b` | `restore` | 657824 | 25 to 48 | Held |
| `613bc94b` | `narrow-links` | 390364 | 26 to 42 | Held |
| `613bc94b` | `query-flood` | 710720 | 22 to 26 | Held |
| `613bc94b` | `stand-ins` | 931986 | 24 to 25 | Held |

**`peak-faults` failed on a freeze of 11.7 s, where 10 are allowed, and on clock readings** ([T1](../bugs/bug-T1-clock-readings.md)). All 6,400 lies fell, in 308,764 games, and no other check of its history failed.
It was starved. Before any fault, log time ran at a third of its pace, for `slow_commits`, and the backlog went in at 1,100 claims a second.
For 5 s of the freeze the leader was cut off while a wiped replica and a restored one were still catching up. The driver counts that as a majority, but nothing could be committed until one of the two had the log. The wiped one took over 20 s for it.
That replica also logged a check that was billed 1.1 ms across a context switch.

**`flood-transfers` failed on clock readings alone:** 8 checks over 1 ms in 31.7 s, against the control's 2 in 28.9 s. The dearest check was 704 us by the work meter. Neither seed was run again. `peak-faults` held on a fresh seed at the last build, with a freeze of 6.2 s.

A few purchases with no key were paid twice, each in a case that `pays-once` admits. In four that were read, the buyer had closed a stream after its first tokens, or had hung up after its answer was claimed. The manual admits both.

## What was not checked

No run here upgrades a judge, sends a stop string, calls a tool, or sets a key's limit. [The list](../../testing/blackbox/promises.md#promised-since) says which promises have no outside check.
