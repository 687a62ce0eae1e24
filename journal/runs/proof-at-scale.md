# Proof at scale

**Current.** The runs that hold the target's rate, faults and distance against the promises. [real-fleet](real-fleet.md) has the run before these. **[The whole target does not hold yet](#the-fleet-at-5ba89c25).**

## On one machine first

A quiet 32-core EPYC, with two cores for a replica and `--untimed`. Each figure is from one run. Ours kept a history, and it held.

| | `89623a48` | `0efbbdc5` |
|---|--:|--:|
| `two-lost-4000`: receipt p50 and p99, ms | 25; 267 | 18; 54 |
| Its least pace; its busiest replica's cores | 0.76; 1.57 | 0.95; 1.13 |
| `leader-lost-4000`: receipt p50 and p99, ms; least pace | | 19; 115; 0.96 |
| `far-4000` and `far-latch` together | | Did not end in 300 s |
| `regions` | | Did not end in 230 s |

**The rig had three faults, and one of them flattered us.**

- `longest_outage_s` left out a surge's claims. So it was 0.00 with the leader lost.
- Every distant link ran through the driver, at three open files each. 4,000 clients need 60,000, and a relay stopped without a word at the first failure. With only 400 clients on busy cores, their handshakes starved the replicas' own links, and no claim was acknowledged at all. So `far-4000` had never run with its clients distant. A surge now has a relay process for each replica, and the replicas' links have threads of their own.
- A party may have four pages of reads under way at each replica, and a read takes a round trip. So the driver read back 155 answers a second, and needed ten minutes for `far-4000`. The delay now ends before that.

With the rig mended, each of these kept a history, and it held. One run each, on a machine of the same kind.

| | Build | Receipt p50 and p99, ms | Least pace | Longest outage, s |
|---|---|--:|--:|--:|
| `watchers-4000` | `0222f994` | 17; 37 | 1.00 | 0.06 |
| `leader-lost-4000` | `c24a59b0` | 17; 109 | 0.87 | 0.31 |
| `far-4000` | `c24a59b0` | 556; 3,239 | 0.98 | 0.71 |
| `regions`, with a verdict p99 of 4.9 s | `0222f994` | 547; 1,935 | 0.82 | 1.22 |
| `burst-4000`, on a less quiet machine | `c24a59b0` | 35; 191 | 0.98 | 0.10 |
| `flood`, with a largest replica of 875 MiB | `c24a59b0` | | 0.87 | |

**`regions` failed once before that,** at `c24a59b0`, by the check `stalls`, at about the time when the delay ended. By reading, the ticks that were on their way then arrived all at once, and a read straddled them. The driver now waits before it reads. A real network whose round trip fell as suddenly would likewise move log time on by the ticks in flight.

**The storm's receipts were slower once the default arity became 250.** By turns, their p99 was 68 and 66 ms at 64, and 129 and 126 at 250. The verdicts' p99 was 1.14 and 1.04 s against 1.02 and 0.99. It looks like one stall of 100 ms. The guess was a checkpoint, which the wider dissections bring forward into the storm. It was [two in a row](../decisions/checkpoint-after-a-storm.md), and is fixed.

**The limit has fallen too,** from 8,853 claims a second at `b69dcee2` to 7,885, in one run each. The least pace there rose from 0.40 to 0.75. The suspect was the [beat](../decisions/beat.md)'s narrower window, but [runs by turns](../decisions/two-followers-carry-all.md#the-window-on-one-site-did-not-lower-the-limit) differ by as much with no change.

## An hour

`hour.json` at `0efbbdc5`, once, with the shipped roles: 108 claims a second, a window and a retention of five minutes, 1,260 lies, and a fault every minute. No process is restarted after minute 17, so that a leak can show. The machine was far overloaded by other work, so its times say nothing: log time kept 0.72 of its pace. No history was kept.

All 389,519 answers were read back, every lie fell, no honest party forfeited, and the mirror verified every entry. Each cell is the largest of its role.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| A replica: MiB of its own memory, and open files | 357; 98 | 326; 102 | 452; 109 | 465; 117 | 499; 115 | 487; 136 |
| The mirror: MiB of its own memory, and open files | 275; 35 | 358; 45 | 436; 46 | 446; 56 | 465; 57 | 474; 72 |
| The gateway: MiB of its own memory, and open files | 197; 113 | 203; 98 | 184; 119 | 196; 111 | 211; 95 | 240; 97 |
| A server: MiB of its own memory, and open files | 134; 26 | 179; 25 | 177; 25 | 162; 25 | 150; 39 | 147; 25 |
| A cheater: MiB of its own memory, and open files | 305; 26 | 253; 25 | 251; 26 | 254; 26 | 246; 36 | 253; 26 |
| A watcher: MiB of its own memory, and open files | 168; 20 | 189; 19 | 175; 20 | 172; 20 | 171; 37 | 218; 20 |
| A replica's tokens, MiB | 787 | 1602 | 1427 | 1380 | 1479 | 1338 |
| Its log, MiB | 33 | 69 | 104 | 135 | 138 | 142 |
| Its state, MiB | 80 | 83 | 124 | 122 | 186 | 185 |
| The mirror's folder, MiB | 190 | 236 | 341 | 373 | 499 | 656 |
| The gateway's books, MiB | 9 | 12 | 15 | 18 | 20 | 23 |

The parties, the tokens and the log level off. The state and the mirror's archive grow, as the manual says. **A replica's memory has not been shown to level off.** It grew by about 1 MiB a minute in the second half, and its peak with mapped files was 587 MiB. By reading, its caches and write buffers were still filling, and its open files follow the state's. The mirror's does the same. A faster run would settle that.

## The questions for separate machines

1. **Regions.** With replicas two, two and one in three regions 150 ms apart, does the judge keep 2,300 claims a second from 4,000 connections, and its clock, while the leader's region is cut off? One machine's relays share its cores, and delay no packet by itself. Five replicas, a driver and one machine for a few parties answer it.
2. **Power.** When all five lose power at that rate, is every acknowledged claim and token there afterwards? The token store now writes past the system's cache. One machine cannot lose unflushed writes. The same seven machines answer it.
3. **The fleet.** Does the judge keep up with 2,300 real purchases a second from 4,000 server processes, 200 watchers that share nothing, and the storm, when its leader and then a follower are lost at the storm's height?

The fleet's load, at 50 ms for an answer of `micro`:

| | Cores needed | Given |
|---|--:|--:|
| The busiest server, with 11% of purchases | 13 | No machine has over 8 |
| The same, with `server_zipf` 0.8 in place of 1 | 5.3 | 8 |
| The next eleven | 17 | 48 |
| The other 3,948, with their idle processes | 100 | 160 |
| The storm's 40 | 11 | 40 |
| 200 watchers' samples | 230 | 400 |
| Their 400,000 checks of the storm's answers | 20,000 processor-seconds, which is 50 s of those 400 | |
| Eight gateways and their users | About 25 | 64 |

So `real-fleet` cannot hold unchanged on these machines, whatever the judge does. Most of an answer's cost is hashing and sampling 66,560 logits for each output token. The run changes `server_zipf`, which the judge hardly sees, and ends 60 s after the storm.

That sizing was [too small by half](#the-fleet).

## Seven machines, at `c24a59b0`

Virtual EPYC machines with no AVX-512, whose traffic goes through tunnels on their own cores. Each replica had two cores of four. One driver of eight cores was all 4,000 clients, with made-up claims at 2,300 a second. The build had no link-time optimisation, and no history was kept. After each run the five hashes agreed.

| | Power lost at all five | The leader's region cut off for 20 s |
|---|---|---|
| Workload | `steady-4000` for 45 s, with an hour's retention | `far-4000` for 90 s, with 150 ms between any two sites |
| Acknowledged, and found again | **103,500 of 103,500, with all their tokens** | **207,000 of 207,000** |
| Before the fault | 2,300 a second, on 1.2 cores | The same, with about 1,250 claims on their way, which is 0.55 s |
| Longest outage | 3.8 s | 1.9 s |
| After it | 25 s at a few hundred a second, rising, and then 6,000 a second until it had caught up | About 2,100 a second, **even after the cut had healed.** The backlog grew to 14,700, and drained only when the load ended |
| Receipt p99 over the run | 28 s | 32 s |
| Log time | The driver saw none pass for 30 s, which failed the run | 0.7 of its pace from the cut on. The least of any 10 s was 0.28, as the load began |
| Largest replica | 643 MiB | 784 MiB |

**So nothing is lost, but the judge does not keep its rate or its clock when a region is cut off.** Neither slow recovery was traced.

- After the power cut the driver itself fell behind. It offered claims late and read no status for seconds, so much of that freeze is its own. It had 20,000 connections to make again. Spread the clients over several machines before blaming the judge.
- Between regions the leader gave `slow_commits` as its reason, and the replicas had 0.8 cores to spare. A replica's window of claims is at most 8 MiB for two round trips, so three replicas may carry just under the target's rate. Clients that had moved to those three would have had no reason to move back. That is a guess. The [window that follows what was answered](../decisions/what-the-port-costs.md) is the first thing to try.
- The same load began with 4 s in which log time stood still, and took 30 s to catch up.

**A first run of the power cut was set up wrongly.** `operator init` gives a horizon of twice the window, and the driver's own judges have none. The busiest servers' claims were then put off, only 600 a second were taken, and the run ended at a refusal. Give such a cluster `--horizon 1000days`.

## The fleet

Virtual EPYC machines of eight cores with no AVX-512, at least 2 ms apart, whose traffic goes through tunnels on their own cores. Their hosts are shared, and took up to half of a machine's time. Replicas were pinned, and their memory was measured, not capped.
The build is the shipped one, with `--shipped --checked-share 0.01`, a retention of 10 s and no horizon. The workload is `real-fleet` on a fresh seed, but shorter, and with a flatter `server_zipf`.

Replicas were killed with SIGKILL, and stayed dead. A program on each one's machine did that to the leader 0.7 s after it saw the storm's games open, and to a follower 3 s later.
**No gateway's host was lost,** since the rig's users live on it and know no other gateway.

### A first run that was too small, at `5c40275c`

It had the 96 machines that are sized above. It served 1,500 of 2,300 purchases a second, and was stopped at about 85 s, before its storm.

**The guess of 50 ms for an answer was wrong.** Here a sale costs a small server about 110 ms, and a check about 80 ms. So the small servers' machines were full, and the busiest server's would have been.
The later runs have `server_zipf` 0.7, 44 machines for the small servers, 67 for the watchers and 12 gateways.

### Two cores and four, at `5c40275c`

The first of these runs left a question: is it the replicas' processor time that binds once two are lost, and do purchases wait for the gateways' reads? The second answers it.

| | Two cores for a replica | Four cores |
|---|---|---|
| Machines | 141 | 149, with the quickest given to the judge and the servers |
| Load, and when the challenges fell due | 160 s; 120 s | 160 s; 110 s |
| **Before the storm's lies were sold** | | |
| Purchases a second; the pace of log time | 2,285; 1.00 | 2,300; 1.00 |
| Receipt p50 and p99, ms | 54; **286** | 29; **83** |
| A follower's cores; the leader's | 1.3 to 1.4; 1.15 | 1.7 to 1.8; 1.46 |
| **In the storm** | | |
| Killed, with 180,000 games open | The leader, and by a fault of the script its successor 0.4 s later | The leader, and 3 s later a follower |
| Purchases a second | 1,460 for 30 s | 1,940 for 14 s |
| Lies overturned; wrong verdicts and honest forfeits | All 8,000; none | All 8,000; none |
| Verdict p50 and p99, s | 15.3; 67.2 | 3.0; 12.1 |
| Games opened, of 400,000 | 226,064 | 205,467 |
| Longest outage, s | 1.09 | 0.69 |
| Longest freeze of log time, s, of 5; its least pace | **7.6; 0.12** | **6.5; 0.31** |
| **Afterwards, on three replicas** | | |
| Purchases a second; the pace of log time | **1,055,** with 28,000 overdue; 0.94 | 2,291; 0.99 |
| Receipt p50 and p99, ms | 79; 376 | 46; 129 |
| A follower's cores | 1.5 | 2.1 |
| **The whole run** | | |
| Acknowledged, and all found again | 350,546 | 350,178 |
| History | Held | Held |
| Largest replica, MiB | 852 | 881 |

Both runs failed by the driver's limit on a freeze, and by nothing else. The receipts of a span are read from the history, from a claim's first sending to its outcome. The second run's replicas were profiled in the storm. The watchers' machines were full from the first lie on, so only half the challenges were ready before their answers fell.

**The rig flawed the first of them.** One machine lost 43% of its time to its host, and the storm's servers had five machines where they needed ten. So some lies were sold after their challenges fell due, which makes the verdicts' p99.
The rig's watchers then asked after those lies up to 3,000 times a second, which no shipped watcher does. The fall to 1,055 a second came then, with the servers idle and the gateways' places full.

### What binds

**A dispute that stands still is sent to every watcher.** In the run on four cores, 5,700 lies fell within 6 s, and the rest took until 13.6 s. The history shows why.

| Of the storm's 60,985 assertions | | Each was sent to | Events |
|---|--:|--:|--:|
| In disputes that [stayed private](../decisions/audiences.md) | 45,459 | 4 watchers, as a rule | 0.2 million |
| In about 2,000 that became public | 15,526 | All 200, though about 26 had challenged | 3.1 million |

The flood began as the follower died. By that timing, the disputes had stood still for a tenth of a window while their players looked for a replica. Each of the three replicas then sent up to 200 MB a second, and the threads that serve parties took a whole core.
Log time stopped for `follower_lag`, and a gateway's read of a balance took 6 to 9 s where it had taken 30 ms. A slower feed should make more disputes stand still, so the flood may feed itself.

The cure is to send a public dispute only to those who have challenged it, which would have spared seven events in eight. The feed knows only the insiders, so the rules would have to name every challenger, in the storm's hottest path. That was not built.

**Three replicas need more than two cores each on these machines.** The leader takes next to no claims, so two followers serve all 4,200 parties. Each then used 2.1 cores, of which 0.8 served parties, and sent 100 MB a second, mostly the watchers' samples.
A replica on two cores got no more than 1.7, presumably because the tunnels ran there too. `two-lost-4000` on one machine hides this: it has ten watchers, who sample 0.1%.

**A guess that was wrong:** that a machine's receipts would carry over. `watchers-4000` has a p99 of 37 ms on one machine. Here the follower whose host took a third of its time had a median of 100 to 190 ms, and still kept a seventh of the claims or more.

## The lost region again

**The question.** Does a wider window of claims let three replicas keep 2,300 claims a second while a region is cut off? Only separate machines have TCP's own windows at 150 ms. Seven answer it, as before.

The workload is `far-4000` with 90 s of load, and the leader's region was cut off for 20 s from 34 s into that. Each replica had two cores of eight, and its host took up to 24% of them. The builds are the shipped ones.
Each column is one run, and the first was made last. The third raised the replicas' `net.ipv4.tcp_wmem` from 4 MiB to 16, since `ss` showed the second's pushes waiting for their send buffers.

| | `5c40275c` | With the wider window | And with 16 MiB |
|---|--:|--:|--:|
| During the cut: claims a second; the pace of log time | 1,473; 0.59 | 2,088; 0.53 | 2,285; 0.63 |
| In the 34 s after it | 2,213; 0.64 | 2,352; 0.63 | 2,309; 0.85 |
| Claims waiting by then, where 1,200 are on their way in any case | 25,213 | 3,599 | 1,260 |
| Receipt p50 and p99 over the run, s | 3.9; 51.5 | 0.65; 13.2 | 0.64; 10.9 |
| Longest outage, s | 3.56 | 1.35 | 2.85 |
| Longest freeze of log time, s, of 5 | **26.7** | **7.7** | **10.8** |
| Largest replica, MiB | 760 | 755 | 777 |

All 207,000 claims were found again in each, the histories held, and the five hashes agreed. Each failed by its freeze. In the first the driver fell behind too, and read no status for seconds, so part of that freeze is its own.

**The rate now holds, and the clock does not.** Clients stay with the two followers that they moved to. Each of those pushed 15 to 18 MB a second to a peer, late pushes were fetched instead, and the leader paused for `slow_commits`.
Log time also still stands for about 6 s when the load begins at once on idle links. That was not traced.

## The fleet at `5ba89c25`

**The question.** With the rig's flaws mended, does the fleet hold on two cores for a replica, over 360 s? It needs the same 149 machines.

This is one run, with the layout of the run on four cores. The load lasted until 360 s, and the challenges fell due at 300. The leader was killed 1.6 s later, with 98,000 games open, and a follower at 4.9 s, with 191,000.
The replicas were profiled from 290 s to 326. Their hosts took up to 21% of their time, though they had been chosen for taking none.

**The target does not hold.** Nothing was lost and no verdict was wrong, but the receipts are slow, and two lost replicas cost the rate and the clock.

| The goal | Measured | |
|---|---|---|
| 2,300 purchases a second | 2,301 for the 222 s before the lies, and 2,499 with them | Met |
| The same with two replicas lost | 1,580 in the storm, and 1,568 after it. Up to 19,000 purchases were overdue, and all had ended by 412 s | **Missed** |
| The same with a gateway's host lost | | Not tried |
| A receipt p99 of 50 ms outside faults | 428 ms, with a median of 60 | **Missed** |
| No outage over 3 s | 0.79 s | Met |
| Log time at 0.95 of its pace | 0.97 before the storm, but 0.82 in its worst 10 s. In the storm 0.22, and 0.09 at worst, with a freeze of 11.2 s | **Missed** |
| Every lie overturned | All 8,000, with a p50 of 34 s and a p99 of 49. Only 223,192 of the 400,000 games opened | Met |
| No honest forfeit | None, and no wrong verdict | Met |
| Nothing acknowledged lost | All 776,873 were found again, with the tokens of the 7,769 that were sampled. The history of 10 GB held, and the three hashes agreed | Met |
| No replica over 1 GiB | 878 MiB | Met |

The driver failed the run for its freeze alone. The rate was not raised, since the target had not held. [Where the time goes](where-the-time-goes.md#the-fleet-on-149-machines-at-5ba89c25) has the phases.

**The flood was three times that on four cores.** 6,273 disputes became public, and their assertions made 9.7 of the 9.8 million that watchers were sent. Only 315 lies had fallen after 6 s, so here the judge was slow before the flood, which then kept it so.

**A gateway's reads stay slow after the storm.** A read of a balance took 74 ms at the median before it, 3.5 s during it, and 2.1 s afterwards, when a receipt took 110 ms. The servers were then over half idle, and the gateways' places were full.
So slow reads are the likely cause of the lower rate, in the first run on two cores too. Why a replica serves a gateway so late was not traced.

The gateways' books fell behind with them. They had noted 2,822 of the 8,000 verdicts when the rig stopped them, a minute after the last. On four cores they noted all. By reading they would have caught up, which no run has shown.
