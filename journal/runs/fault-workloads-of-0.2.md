# The fault workloads at `5ba89c25`

`testing/workloads/run.py` ran each once, with its history checked. Three ran at a time, on eight cores each, so the paces are those of a busy machine.

**29 of 31 held. No history broke a promise.** `peak-faults` and `smoke` failed only on the clock's readings of single checks, which is [T1](../bugs/bug-T1-clock-readings.md). Their metered checks took at most 773 us. Neither was run again.

| Workload | Result | Answers | Wrong answers that fell | Games | Longest freeze, s | Least pace | Largest replica, MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| `accomplices` | Held | 808 | 300 of 300 | 3,484 | 1.94 | 0.911 | 240 |
| `amnesia` | Held | 7,281 | 880 of 880 | 7,724 | 3.13 | 0.707 | 332 |
| `audited-faults` | Held | 2,859 | 184 of 400 | 720 | 2.43 | 0.858 | 219 |
| `cold-crowd` | Held | 336 | 8 of 8 | 11,216 | 2.53 | 0.851 | 399 |
| `crowd` | Held | 0 | 0 of 0 | 0 | 0 |  | 240 |
| `every-fault-in-play` | Held | 2,601 | 150 of 150 | 1,613 | 2.28 | 0.763 | 250 |
| `every-fault` | Held | 1,961 | 150 of 150 | 866 | 2.33 | 0.736 | 255 |
| `every-play` | Held | 381 | 58 of 58 | 266 | 1.13 | 0.99 | 196 |
| `failover` | Held | 9,064 | 0 of 0 | 0 | 1.93 | 0.768 | 330 |
| `flood-transfer` | Held | 38,203 | 320 of 320 | 48,951 | 2.91 | 0.456 | 464 |
| `flood-transfers` | Held | 38,399 | 320 of 320 | 38,960 | 3.9 | 0.352 | 446 |
| `flood` | Held | 39,829 | 320 of 320 | 113,661 | 2.17 | 0.603 | 595 |
| `hostile-defence` | Held | 1,063 | 100 of 100 | 2,125 | 1.94 | 0.919 | 228 |
| `last-moment` | Held | 1,516 | 40 of 40 | 280 | 1.95 | 0.913 | 210 |
| `long-answers` | Held | 91 | 6 of 6 | 808 | 1.91 | 0.918 | 211 |
| `long-siege` | Held | 198 | 6 of 6 | 2,408 | 1.93 | 0.913 | 229 |
| `lost-server` | Held | 850 | 30 of 30 | 2,158 | 1.22 | 0.995 | 224 |
| `orphaned` | Held | 862 | 30 of 30 | 1,918 | 1.13 | 0.993 | 220 |
| `overload` | Held | 52,160 | 300 of 300 | 5,577 | 3.25 | 0.382 | 445 |
| `overloaded-siege` | Held | 301 | 0 of 0 | 30,000 | 2.8 | 0.4 | 348 |
| `peak-faults` | **Failed** | 36,154 | 6,400 of 6,400 | 149,331 | 8.12 | 0.231 | 720 |
| `real-market-small` | Held | 13,364 | 40 of 40 | 400 | 1.88 | 0.913 | 450 |
| `regions-small` | Held | 11,122 | 50 of 50 | 200 | 3.4 | 0.766 | 418 |
| `siege-capped` | Held | 25,529 | 0 of 0 | 60,000 | 2.18 | 0.763 | 1,052 |
| `siege-lost` | Held | 80,870 | 0 of 0 | 65,406 | 1.69 | 0.82 | 745 |
| `siege` | Held | 26,185 | 0 of 0 | 60,000 | 1.66 | 0.744 | 1,033 |
| `smoke` | **Failed** | 169 | 15 of 15 | 65 | 1.93 | 0.892 | 199 |
| `smollm2` | Held | 8 | 6 of 6 | 20 | 1.94 | 0.919 | 194 |
| `storm-faults` | Held | 30,920 | 8,000 of 8,000 | 400,000 | 2 | 0.887 | 746 |
| `surge-faults` | Held | 601,687 | 360 of 360 | 12,367 | 3.48 | 0.617 | 687 |
| `two-faced` | Held | 689 | 120 of 120 | 735 | 1.13 | 0.994 | 206 |

`audited-faults` audits only a share of its answers. `crowd` bought nothing here, so its row shows little. The workloads of 4,000 clients, `regions`, `real-market` and `hour` need the whole machine, and were not run again on this code.

## A siege passed 1 GiB

The two sieges took 1,033 and 1,052 MiB. [A storm's checkpoint](../decisions/checkpoint-after-a-storm.md) had just been put off by a whole byte of rows for each byte of disputes, and a siege has ten times a storm's disputes. So only the first 32 MiB of disputes now count whole, which is more than `storm-brief` has. The rest count half, as they did before.

| `siege` | Largest replica on eight cores, MiB | On 24 shared cores |
|---|---|---|
| Half a byte, at `5c40275c` | 870, 907 | 720 |
| A whole byte | 1,033 | 881 |
| **Whole for 32 MiB, then half** | 973, 941, 939 | Not run |

Two of the last three runs failed on the clock's readings alone. A siege still leaves little of the 1 GiB. `siege-capped` was not run again, and nor were the storms timed again.
