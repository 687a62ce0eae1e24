# On separate machines

What was run on a network of virtual machines, by someone who wrote none of the system, and what came of it.
[load.md](../decisions/load.md) says how to start such a run. Each figure is from one run.

The machines were AMD EPYC, two cores for each replica, with round trips of 1 to 2 ms. Their traffic goes
through tunnels on their own cores, and their hosts are shared, so times are slower than real machines would give.

**No run lost anything acknowledged, gave a wrong verdict, or made an honest party forfeit**, and after each the five
state hashes agreed. **Five of the last eight failed a check on the 1 ms**: see [below](#the-1-ms).

## Faults under a storm

Eight runs were made at `7370351`, for [the repeat of the seventh check](seventh-check.md#the-repeat), on machines that had run nothing before. The parties had three machines,
and the driver a fourth. The faults were made from outside, so the checker excuses nobody for them. *Open* is the games that the history
shows open as the fault struck, and *gap* the longest time without a receipt. In brackets is the figure from the check before, at `9b1ad2b`.

[`long-storm.json`](../../testing/workloads/long-storm.json) keeps games open for four minutes: 821,800 of them, on 16,200 wrong
answers and 2,200 right ones, beside 230 purchases a second. Its 45 s windows close all the while. With `--retention 5s`,
tokens were pruned under the faults too.

| First run | Open | Gap, s | What happened |
|---|--:|---|---|
| Leader paused for 10 s | 770 | 0.67 (0.75) | |
| Two followers parted from the rest for 8 s | 1,080 | 0.05 (0.05) | No election, then or on their return |
| The leader and a follower parted from the rest | 970 | 0.76 (0.81) | Clients could still reach both sides |
| One way: the leader and a follower unheard | 1,020 | 0.81 (0.73) | |
| One way: they hear nothing | 820 | 0.76 (0.97) | |
| Power cut to all five for 8 s, unflushed writes lost | 610 | 9.7 (9.3) | Receipts 1.5 s after the restart |
| The storms' servers cut off for 27 s, of an allowance of 30 | 930, rising to 18,200 | 0.35 (0.35) | No right answer fell |
| Wall clocks from ten days behind to ten ahead, and the leader killed meanwhile | 670 | 0.76 (0.67) | |

In the 5 s after each of the four partitions between replicas healed, **no claim waited over 0.1 s**. Half had once waited 3 s.

| Second run | Open | Gap, s | What happened |
|---|--:|---|---|
| The leader's disk held to 20 operations a second, about 450 ms a flush | 730 | 0.45 (0.72) | Another led after 3 s |
| All five held to 100 operations and 10 MiB a second for 19 s | 1,010 | 0.20 (0.16) | Log time ran at a sixth |
| All five held to 20 operations | 1,360, rising to 52,700 | 0.52 (0.50) | The gap was once 12 s. Claims waited 3 s at the median and 6 s at worst. Log time all but stood still |
| The leader's disk filled | 960 | 0.71 (0.98) | It stopped, and said why. Given room and restarted, it rejoined, and later led |
| The leader's machine and a follower's destroyed | 950 | 0.84 (0.75) | `operator replace` put both on new hosts, which caught up in 7 s. One was then given the lead, though no party knew its address |

| Three sites and the parties, all 80 ms apart | Open | Gap, s | What happened |
|---|--:|---|---|
| Third run, with `--max-tick 400ms`: leader paused for 10 s | 11,300 | 1.78 (1.44) | The goal is 1.5 s. This election took two terms, and missed it |
| Power cut to all five for 8 s | 11,000 | 10.5 (10.9) | |
| The storms' servers cut off for 27 s | 9,800, rising to 25,900 | 0.09 (0.16) | No right answer fell |
| Leader killed | 10,700 | 1.52 (1.16) | Two terms again |
| Fourth run, with the default tick: leader paused for 10 s | 10,900 | 1.80 (1.44) | And again |

[`storm.json`](../../testing/workloads/storm.json) is over in about a second, so here the fault was set off by the replicas' own count of acts.

| With two million answers pending | Open | Gap, s | Verdict p99, s |
|---|--:|---|---|
| Fifth run: leader paused for 10 s | 222,000 | 0.76 (0.71) | 2.4 (2.5) |
| Sixth run: all five frozen, their power cut, and restarted 10 s after the freeze | 100,000 | 11.8 (11.7) | 13.5 (13.3) |
| Seventh run: as the fifth, with each replica held to two cores of four | 220,000 | 0.65 (0.74) | 1.5 (1.6) |
| Eighth run: as the sixth, with two cores of four | 203,000 | 12.8 (11.9) | 13.8 (12.9) |

### Distance slowed log time

These runs are from before [several ticks could be in flight](../decisions/ticks-between-sites.md), and before [quicker elections](../decisions/failover.md).
A tick added at most 40 ms, and the next waited for its commit. With 80 ms between sites log time ran at 0.34 of real time in the
storm, so every window lasted three times as long. That harms nobody's case, but a server is paid that much later.

`operator init --max-tick` was the remedy. With 400 ms, log time kept within 1% of real time, and the verdicts' p99, which is
that of silent cheaters, was 43 s instead of 111. Either way the median verdict took 3.4 s, and the median receipt 240 ms.
It was no remedy [from 150 ms](../bugs/bug-X29-far-replicas.md).

## The fleet

[The figures](benchmarks.md#4000-servers-on-separate-machines) are from 24 machines with 154 cores. Each but the replicas' and the driver's ran one `tollgate load-share` with all its shares' names.

| Machines | Cores each | For `fleet` | For `storm` |
|--:|--:|---|---|
| 5 | 2 | The replicas | The same |
| 1 | 8 | The driver. It needs two open files for each share, and about 4 GB of disk for the history | The same |
| 1 | 8 | `storm-server-0` | The same |
| 2 | 4 | Two shares of users each, with their gateways | One each |
| 15 | 8 | Seven for the watchers. Eight with 500 servers each, which take 12 GB | 13 for the watchers, two for the servers |

All 4,204 processes are ready about 20 s after they are started together. For a crowd, start a second driver on `crowd.json` with `--mob-connections 2900` while the first
runs, and give it only its six `challengers-N`. In `storm`, the leader was killed when its count of acts had risen by 350,000.

## The storm with nothing shared

The newest runs are of `857e098`, in turns with `81b9cd0` on the fleet's 24 machines, with `--user-shares 2 --server-shares 399 --watcher-shares 50`. Each watcher had two cores and replayed for itself.
They are short: the whole storm, but no backlog, and ordinary trade for 45 s. The leader was killed at the peak, and stayed dead.

| Seed | Verdict p99, s | `81b9cd0` | Longest outage, s | `81b9cd0` | Receipt p99 in the storm, ms | `81b9cd0` |
|---|--:|--:|--:|--:|--:|--:|
| 1611 | 3.46 | 5.64 | 0.35 | 0.58 | 59 | 943 |
| 1612 | 3.22 | 5.18 | 0.34 | 0.74 | 350 | 1,027 |
| 1613 | 2.55 | 4.21 | 0.31 | 0.65 | 271 | 972 |

The goal of 3 s was met in one. All three kept every promise, and all three of the baseline's failed its check of the 1 ms by the clock. One full run, with the backlog and the shipped roles, is [with the fleet's](benchmarks.md#4000-servers-on-separate-machines).

The next two are older. `storm.json` on 68 machines: the five replicas, 50 watchers with two cores each, the cheating server with eight, the other
399 servers as processes of their own on ten machines, the users, and the driver. Every watcher replayed every answer for
itself, 1.5 million replays in all. The leader was killed, and stayed dead.

| Build | Games open at the kill | Verdict p50, p99, max | Gap | Receipt p99 in the storm | Replica's peak memory |
|---|---|---|---|---|---|
| `94c7035` | 135,000, and rising | 8.2, 9.9, 10.0 s | 0.84 s | 1.6 s | 757 MiB |
| `86dbed3` | 399,000, the peak | 5.1, 5.9, 6.0 s | 0.67 s | 0.95 s | 702 MiB |

All 8,000 answers were overturned each time. The second run was made because the first kill came early; the builds differ too.

On one machine, where the watchers share their replays and their connections, the storm then took about 2 s. Here, in the second
run, getting the 400,000 challenges in took about that long, the election most of another second, and the games the rest.

## The operator's guide

[The guide](../../docs/operate.md) was followed on fresh machines at `d2de3dd`, with `tiny`, and gave a working judge. Under
`long-storm.json` there were three hand-overs, a restart of each replica in turn (three of them leading at the time), a
backup, and the stop of one replica. **The longest gap between receipts was 0.13 s**, and their p99 31 ms. A hand-over took
0.06 s, and `operator wait` at most 0.43 s after a restart. Afterwards that replica was moved to a new host, and all five were
restored from a backup of 204 MiB. `vouch` and the systemd units were not tried. That run failed on one check of 1,024 us.

Both stumbles were the reader's, and the guide now warns of them: a replacement started with the old `cluster.toml` waits for
ever, and `restore` refuses until the last replica has ended. (It refused a second after SIGTERM to all five; presumably the
leader was still looking for an heir.)

## Roots

`tollgate run --max-tokens 32 --ignore-eos --temperature 0.8 --seed 7` gave the same root on an Intel Xeon and on eleven of the
EPYC machines, with `--kernels auto` and with `scalar`, for `tiny` and for `smollm2`. Both processors have AVX-512 with VNNI;
ARM has given the same roots only [under QEMU](../decisions/tiles.md#neon). At `3511bec` and at `7f46a5f` the Xeon and two of them agreed again, and at `e6ace2b` six. At `9b1ad2b` three gave the roots that the Xeon had at `1035473`.

## The 1 ms

These runs used a measure that has [since been replaced](../decisions/work-meter.md). The first three had `--profile-checks`, which [counts a single stall on one replica](third-check.md#the-measure-of-promise-6).
Each cell has `slowest_check_us`, and then `longest_reading_us`.

| Run | The fourth check, after its fixes | At `3511bec` | At `7f46a5f` | At `e6ace2b` | At `9b1ad2b` | At `7370351` |
|---|---|---|---|---|---|---|
| First | **1,250**; 21,166: failed `check-time` | 1,000; 16,892 | 750; 16,171 | **1,126**; 20,731: failed `check-time` | 1,000; 19,173 | **1,250**; 32,244: failed `check-time` |
| Second | **4,500**; 20,355: failed `check-time` | 710; 17,847 | 750; 20,165 | 750; 14,872 | 868; 46,461 | 1,000; 19,676 |
| Third | 750; 1,667 | 764; 1,656 | 767; 6,092 | 753; 5,652 | **1,510**; 52,236: failed `check-time` | 1,000; 39,628 |
| Fourth | 491; 547 | 495; 1,328 | 392; 533 | 458; 458 | 489; **3,074**: failed `check-readings` | 482; 2,244 |
| Fifth | 496; **14,728**: failed `check-readings` | 488; **12,053**: failed `check-readings` | 494; **11,617**: failed `check-readings` | 491; **18,706**: failed `check-readings` | 483; **12,399**: failed `check-readings` | 498; **14,971**: failed `check-readings` |
| Sixth | 500; **13,621**: failed `check-readings` | 496; **16,201**: failed `check-readings` | 478; **14,749**: failed `check-readings` | 496; **16,228**: failed `check-readings` | 495; **12,805**: failed `check-readings` | 500; **14,724**: failed `check-readings` |
| Seventh | | | | 499; 2,076 | 497; 2,589 | 497; **2,197**: failed `check-readings` |
| Eighth | | | | 488; 1,661 | 487; **2,657**: failed `check-readings` | 573; **2,582**: failed `check-readings` |

Between the first two, a replica came to [touch its pages before its checks need them](../decisions/slow-checks.md#a-reserve-of-touched-pages). The long readings on busy replicas
of two cores remain. Those of `storm` were [traced to the host](../decisions/slow-checks.md#the-storm-on-machines-of-two-cores), which stops a core for about 10 ms when both
are busy. A C loop of fixed arithmetic beside the replicas read over 1 ms about as often as their checks did. With each replica held to two cores of a machine that has four, `storm`
passed in seven runs of the first eight, with longest readings of 883 to 2,657 us, and in none of the four since. On machines of two cores it still fails, unless checks are profiled.
The 1,126 us and the 1,510 each came just after a power cut. The first was very likely [a filter read from the disk](../decisions/slow-checks.md#just-after-a-start), which is fixed. The second was [probably ours too](seventh-check.md#after-a-power-cut), and [its cold reads are gone](seventh-check.md#did-reading-the-files-help). The last 1,250 came 23 s after a restart, and was not traced.
