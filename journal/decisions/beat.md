# One beat for all five replicas, and no timer at a quiet judge

**Current.** A busy judge divides the wall clock into beats of 8 ms, and every replica takes up its parties' claims as one begins. Under 1,000 claims a
second nothing waits for a timer. The code is `judge/src/payloads/beat.rs`. It goes on from [bundles](bundles.md).

## Where a purchase's time went

A purchase in `storm-brief` took 20 ms at the median, against 18 at the last release and a goal of 9. Nobody had traced it. A throwaway build noted the
wall clock at 30 places, in every process. These are medians of the milliseconds since the server had its claim ready, in one run each on a quiet 32-core
machine with AVX2 and one virtual disk. A follower's figure is the second quickest follower's, since that one completes the quorum. The build had
[the first beat](bundles.md#two-further-steps), which is off at these rates.

| | 15 a second | 550 a second, in bursts | That, with no spacing or held news | The least that this machine allows |
|---|--:|--:|--:|---|
| The purchase falls due | -6.8 | -7.3 | -7.2 | |
| The rig's timer has fired | -5.5 | -5.5 | -5.6 | Not the product's |
| The server has the order | -3.6 | -3.4 | -3.5 | Signing, checking and one trip: 0.3. A first order also has a handshake |
| The run begins | -2.1 | -3.0 | -3.0 | At 15 a second most buyers are new, and wait for a read |
| The run has ended | 0 | 0 | 0 | The model's 2.1 |
| A follower has read the claim | 0.2 | 0.2 | 0.2 | A trip, 0.1 |
| It has checked and sent it | 0.5 | 0.5 | 0.5 | Two signatures, 0.1 |
| The leader has the payload | 0.8 | 0.9 | 0.9 | A trip |
| It has flushed that | 1.6 | 2.0 | 2.1 | A flush, 0.6 |
| It proposes the entry | 1.7 | **3.1** | 2.3 | |
| Followers have checked the entry | 2.2 | 3.8 | 2.9 | A trip, and two signatures |
| They have flushed it | 2.8 | 4.7 | 3.9 | A flush |
| The leader has applied it | 3.3 | 5.2 | 4.8 | A trip |
| Followers have applied it | 3.5 | **6.4** | 4.9 | A trip |
| The receipt has three signatures | 4.0 | 6.8 | 5.7 | A trip, and two signatures |
| The server has checked the receipt | 4.5 | 7.7 | 6.5 | A trip, and three signatures. **2.4 in all** |
| The buyer has checked it | 5.2 | 8.8 | 7.8 | The same |
| **Median receipt; purchase** | **4.4; 11.8** | **7.6; 17.0** | **6.5; 15.8** | **2.4; 5.1, and the rig's 1.3** |
| The busiest replica's processor-seconds | 1.2 | 8.7 | 9.3 | |

A flush of 4 KiB takes 0.30 ms alone, and 0.60 when five processes flush at once on the one disk. Into a prewritten file it takes 0.22 and 0.34.

Two timers were on the way, and each cost about a millisecond. Both are gone.

- **An entry waited 2 ms behind any other in flight,** even a tick. Now three may be in flight before the next waits.
- **News of a commit waited up to 2 ms for an entry to travel with.** A receipt needs the followers' signatures, so that was on its path.
  So is every round of a game whose players read a follower's feed.

With the second timer gone, and the first only behind two entries, the medians were 6.8 and 16.5 ms. The shortened storm's verdict p99 was 0.38 s
before, 0.39 with that, and 0.36 with neither timer.

**What stands in the way of 9 ms.** Even a lone purchase spends 7.4 ms outside the judge, so the goal leaves a receipt 1.6 ms, which is under this machine's limit.
Of a lone receipt's 4.4 ms, 1.2 are two flushes and 0.5 are signatures. The rest is about 25 wake-ups of sleeping threads, on cores that had halted.

| Not built | Would save | Why not |
|---|--:|---|
| The leader proposes while it flushes the payload | 0.5 ms, and 0.9 in bursts | Followers still wait for their own flush, which runs beside the leader's. Its log would have to show an entry and keep it off the disk, through votes and recovery's records too |
| A follower flushes the payload and the entry side by side | 0.6 ms more | A start would have to tell a torn payload from a rotten one, and [cut the log](payload-durability.md#flush-first-or-side-by-side) |
| Prewritten files | 0.25 ms a flush | [Every byte is written twice](direct-writes.md#why-no-file-is-reused), and the log's files are `raft-log`'s |

## Where a busy judge's time went

The same trace, at 2,300 claims a second in `watchers-4000`, from the moment that a follower has read the claim. Each stage had a beat of its own, of 6 ms,
which began whenever its last turn had ended.

| A follower has | Milliseconds | | Milliseconds |
|---|--:|---|--:|
| Begun its turn | 3.5 | Checked the entry | 14.0 |
| Sent the bundle | 4.5 | Flushed its payloads, and appended it | 15.3 |
| *The leader has* begun its turn | 8.8 | Flushed the log | 16.4 |
| *The leader has* the payloads flushed, and proposes | 12.5 | Three signatures | 19.1 |

A claim waited for two beats in a row, the follower's and the leader's. Followers flushed payloads when an entry needed them, which put three flushes in a row.

## The design

- **Beats begin at multiples of 8 ms by the wall clock,** from 1,600 claims a second on, and of 4 ms from 1,000. Only a party's batch waits for one.
- **What peers send waits only for the other peers'.** It is due once each replica that sent anything in the last two beats has sent in this one, or after 2 ms.
  So the leader has one turn, and all five flush once, at the same time, before the entry exists. The inbox no longer knows what an entry needs.
- **A bundle's payloads are one message,** even if one has to wait for its prefix to be read. A second message meant a second flush and a second entry.
- **Clocks that disagree cost only time.** A late replica's claims get a flush and an entry of their own. The simulator's hosts have no wall clock, so its beats are
  never in step. Between regions the trips differ anyway. Neither case has been timed.

On a paused clock, 3,000 claims a second make one entry and one flush of payloads on each replica in 8 ms, and a move waits for neither:
`a_busy_judge_makes_one_entry_and_one_flush_a_beat_and_no_move_waits_for_that`.

**The shared beat has not been timed on real processes.** The trace suggests that it takes about 6 ms off a receipt at 2,300 a second, and a sixth of the entries away.

## What stands in the way of 0.8 cores, and of 12,400 claims a second

These are of the first beat, from the kernel's counters on the same machine, in milliseconds a second. Each is one run. The first and the third had the trace on, and the last had `perf`.

| | Leader at 2,300 | Busiest follower | That follower at its limit of 7,900 | At 9,400, with a window of 8 MiB for 2 |
|---|--:|--:|--:|--:|
| `checks` | 286 | 285 | 810 | 866 |
| `consensus` | 406 | 267 | 327 | 327 |
| `parties` | 75 | 348 | 314 | 324 |
| `rules` | 63 | 73 | 136 | 138 |
| Flushes of payloads and of the log | 108 | 91 | 145 | 154 |
| **All threads** | **977** | **1,134** | **1,811** | **1,902** |

- **At 2,300 the cost is still wake-ups.** A follower's threads are switched in 8,400 times a second, and the kernel's switching and waking has 16% of all replicas' samples.
- **At the limit a claim costs about 200 us, and the goal allows 160.** With AVX2 the signatures' arithmetic has a fifth of the samples, BLAKE3 has 11% and copying 7%.
  No other symbol has over 2%, but the kernel's switching. So no one change is left that would do it, while every replica checks everything.
- **The narrow window may cost a sixth of the limit.** The last two columns differ in the trace, and in the rate that was offered too, so that is not shown. It may buy pace: log time kept 0.97 with it, and 0.88 without. [Timed by turns](two-followers-carry-all.md#the-window-on-one-site-did-not-lower-the-limit), it costs about a twentieth.
