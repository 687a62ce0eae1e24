# Windows for two distant followers that carry every claim

**Current.** A call between replicas may have 7 MiB in transit, up from 4. A distant replica may have up to 12 MiB of claims on their way through the leader, up from 8. The window on one site stays at 2 MiB.

## The problem

[On seven machines](../runs/proof-at-scale.md#seven-machines-at-c24a59b0), a judge that lost a region took 2,100 of 2,300 claims a second, and did not recover when the cut healed. The guess was that three replicas' windows of claims were too narrow. That was only the last link of the chain.

The workload `far-cut` shows the same on one machine. Each replica's `pushed_bytes` and `payloads_fetched`, read every 4 s, gave the cause.

1. Clients send claims to followers, so **two** replicas carry them all, not three. Each pushes 15 to 18 MB a second to each peer, on one call.
2. The `h2` crate renews a window once a third of it is used. So 4 MiB is good for 18 MB a second at 150 ms, and not for the 28 that a comment claimed.
3. A push that is 20 ms late is fetched. The leader fetched 130 to 420 payloads a second during the cut, and each fetch costs its claims a round trip.
4. A window of 8 MiB holds about 450 claims (calculated). At that trip, two of them passed about 2,400 a second, so the backlog of the failover hardly drained.
5. A client goes back to the follower that it prefers about once a minute. So the same two carry the load long after the cut has healed.

## Options

`far-cut`, on half of a quiet 32-core EPYC, with another run on the other half. The builds had no link-time optimisation. The rows with a history held it against the promises, and passed.

| Claims' window, MiB | A call's | History | Receipt p99, s | The leader's fetches a second, from 4 to 12 s into the cut | Least pace |
|--:|--:|---|---|---|---|
| 8 | 4 | Yes | 16.6, 8.2, 11.3 | 127 to 357 | 0.71, 0.84, 0.70 |
| **12** | **7** | Yes | **3.5, 3.0, 3.6** | 0 to 3 | 0.77, 0.74, 0.76 |
| 12 | 4 | Yes | 7.3 | 611 to 1,014 | 0.42 |
| 8 | 7 | Yes | 18.1 | 0 | 0.34 |
| 8 | 4 | No | 14.7 | 148 to 418 | 0.74 |
| 16 | 4 | No | 5.2 | 727 to 777 | 0.68 |
| 8 | 16 | No | 4.8 | 0 | 0.77 |
| 16 | 16 | No | 3.7 | 0 | 0.79 |
| 8, and a late push gets a round trip more | 4 | No | 17.6 | 0 | 0.58 |
| 16, with the same | 16 | No | 3.8 | 0 | 0.78 |

The third and fourth rows ran side by side. Both all but stopped in the same 8 s, while the four healed replicas fetched what they had missed onto the machine's one disk. That was not traced, and it spoils their p99 and pace.

- **A call's window alone ends the fetches.** The claims' window alone drains the backlog, but fetches three times as much.
- **To wait longer for a push** hides the fetches, and slows commits more than they did.
- **16 MiB gains no more than 7.** It would also need a larger window for the connection, which bounds what a stolen replica can leave unread: 96 MiB over its twelve.
- **The least pace has not risen.** Those 10 s include the election. A p99 of 3 s is what `far-4000` has with no fault.

**The cost.** In the burst of `far-latch` the least pace was 0.91 and 0.93, against 0.95 and 0.94. Its receipt p99 was 3.6 and 3.5 s, against 4.0 and 4.3. The [window that follows the judge's rate](what-the-port-costs.md#a-window-of-claims-that-follows-the-judges-rate) might win that back. It was not tried again.

## What is left

The rig's relays have no TCP window. Between real machines the next limit is Linux's largest send buffer, 4 MiB by default. [Proof at scale](../runs/proof-at-scale.md) has one run of each setting. All three failed the limit of 5 s on a freeze of log time.

| | Claims a second, and pace, during the cut | The same in the 34 s after it | The backlog then |
|---|---|---|--:|
| Before | 1,473; 0.59 | 2,213; 0.64 | 25,000 |
| These windows | 2,088; 0.53 | 2,352; 0.63 | 3,600 |
| With a send buffer of 16 MiB too | 2,285; 0.63 | 2,309; 0.85 | 1,260 |

So the windows mend the rate, and not the clock.

| Not built | What it should give |
|---|---|
| Clients use the leader too, when only two followers serve | A third less on each link |
| Clients go home sooner after a cut | An end to the slow clock when the cut heals |
| Two connections for pushes | Twice the send buffer, with no setting on the host |

No test guards these sizes, since neither the simulator nor the judge's paused tests speak HTTP/2.

## The window on one site did not lower the limit

One run of `limit-4000` had given 7,885 claims a second, and an earlier build 8,853. The suspect was the [beat](beat.md)'s window of 2 MiB. These runs are of one build, by turns, on the whole of that machine and with no history.

| Window, MiB | Claims a second in the best 6 s | Least pace | The last of 285,200 claims was taken by |
|--:|---|---|---|
| 2 | 9,097, 8,141 | 0.86, 0.70 | 56, 58 s |
| 4, on a less quiet host | 7,852 | 0.52 | 62 s |
| 8 | 9,154, 9,287 | 0.50, 0.45 | 54, 56 s |

Two runs of one setting differ by as much as the supposed fall. The wide window clears the backlog about a twentieth sooner, for 40% of the pace. So the narrow one stays.

Every run had spells of about 4,500 claims a second, in which the busiest replica used little over one core. So something other than the processor held it back then. The five replicas' one disk is a guess.

## The slow start after a power cut is not seen on one machine

On the seven machines, the rate took 25 s to recover after a power cut. Here `kill` hit all five replicas for 1 s, under 2,300 claims a second from 4,000 clients. In one run the outage was 2.5 s, and the backlog was gone within 4 s of the kill. The clients made 7,600 handshakes, and the driver took 21 processor-seconds in those 6 s, against 10 before and after.

So the replicas' own start is not the slow part. A kill closes sockets and keeps the page cache, and a power cut does neither. That and the driver's eight cores are left as suspects.
