# A reference schedule, and why moves are not priced warm

Current.

**Decision, which stands.** A server's deadline is the sooner of [the backlog's](declared-speed.md) and one that follows from a reference schedule
(`rules/src/clock/schedule.rs`). Warm pricing was built and is out, because honest servers forfeited under it. So the horizon is still in every round.

## The problem

A cheater who moves at the last moment was given, in each round, a response window, *plus* the time to compute all its moves, *plus* the time to deliver them.
On `storm-stalling.json` that is about 10 + 10 + 7 s for six rounds, and with the allowance 194 s. At 7B it is ten rounds of 2.4 hours, and 27.7 in all.

An honest server does those three things at once. While one move waits for its pick, others are computed, and others again are delivered.

## Options

The 7B figures are from the real rules in simulated time: 8,000 answers at the least speed admitted, with a challenger that picks at once.
The sieges are `tollgate sim --kind siege`: exactly the declared speed, nothing cached, and outages that use the whole allowance.

| Rule | `storm-stalling.json`, verdict p99 | 7B, last verdict | Sieges with an honest forfeit |
|---|--:|--:|--:|
| The backlog alone | 194 s | 27.7 h | |
| **The sooner of that and the schedule** | **126 s** | 24.9 h at each deadline; **27.2 h** in bursts | **0 of 1,150** |
| The schedule, with no memory of a cut-off | | | 2 of 150 |
| The schedule and warm pricing (`e927ce8`) | 155 s | 8.5 h in bursts | **2 of 150**; 0 of 750 with a cache that holds every trace |

The 126 and 155 s are one run each, of development builds on a busy machine. Warm moves were outside the schedule, and so waited for the delivery of all the others again.

## The schedule

It is a virtual clock, as in fair queueing. It says when a server with exactly its declared speed would be done with all that has been demanded:

    done     = max(done, now) + max(computing / speed, delivery) * 100 / 99        for each demand
    deadline = done + overlap + window + stretch + 2 * largest - largest / speed + max(allowance, lag)

It runs on whether or not the server moves. So a server that sits on its moves is given the time for them once, and not again with each new demand.

**Why an honest server is never late.** Take the last moment *t* at which it had nothing to compute, and the moves that were demanded from then up to ours.

1. It is done with ours by *t*, plus the time for those moves, plus its cut-offs since *t*, plus the margins of [the backlog's argument](declared-speed.md#why-an-honest-party-is-never-late).
2. Two stages in a row take no longer than the slower stage of each move, and the quicker stage of one move. That last is the `overlap`.
3. `done` is at least *t* plus the time for those moves, plus however long the schedule has idled since *t*.
4. If this answer has spent no allowance since *t*, what it has left covers the cut-offs since *t*.
5. Otherwise take the first time that it spent some. What it had left before covers the cut-offs since *t*. So does the time for all that was then owed, with what it had left afterwards.
   The lesser of the two is its `lag`, which shrinks only as the schedule idles, and by step 3 `done` has gained as much.

A standby [is further behind than all that is owed](../runs/attacks-on-the-new-rules.md#a-standby-behind-the-schedule), so where one is named the `lag` is always the first of the two.

The schedule runs a hundredth slow, so that a server that is never idle makes up for a cut-off as fast as its allowance grows back.

**What it costs.** A deadline no longer starts afresh in each round. A server must keep up its declared speed for as long as a siege lasts, and has the margin for one crash
once in that time. What further crashes lose comes out of the allowance. Shipped servers declare at most half of what they measure, so they catch up.

**What it does not buy.** The schedule takes the *window* out of every round, and not the horizon. And a cheater can win some of it back. It makes all its moves in one burst,
so that the last is counted behind all the others, and has the others spend their allowances on waiting for that one. At 7B the allowance is longer than all ten rounds' margins,
so that play gets back nearly everything, and `tollgate quote` still gives the backlog's bound. On `storm-stalling.json` it would get back at most one allowance, 30 s (reasoned).

Challengers keep the backlog's rule. Their clocks are not always started in the order in which they work.

### Wrong turns

- **One schedule that included the allowance** was simpler, and reasoned to be useless. One answer that keeps its allowance lifts the deadlines of all the others.
- **Counting idle time from the demand** forgave a cut-off that came after the idling. The model check found that in 19 steps, but only once it had a second, longer siege.
  In its first scope no move ever followed a late one, and it passed a rule with no `lag` at all.

The model check (`rules/src/clock/model.rs`) has three sieges, of up to seven moves or two answers, on one to three threads. A larger one, of six moves on two answers
and 8 million states, passed once and is too slow to keep.

## On real processes

Release builds, each run on a quiet virtual machine of 8 cores that the five replicas share with all the parties. Every history was checked. Times are p99, in seconds.

| Workload | Build | Verdict | Goal | Refund, against 1 s |
|---|---|---|--:|---|
| `storm-silent.json` | `c78aa8b` | 59.6, 60.6, 59.8 | 65 | **1.60, 1.71, 1.61** |
| | `bd11b85` | 58.7, 60.9, 59.9 | | 0.90, **2.10, 1.87** |
| `storm-stalling.json` | `c78aa8b` | 126.5, 126.2, 124.6 | 220, then 150 | 0.52 to 0.95 over the six |
| | `bd11b85` | 124.0, 126.6, 126.0 | | |

`siege.json` cleared in 55.6 and 48.4 s, and `siege-capped.json` in 58.9 and 41.6. No run of these, or of `two-faced.json`, had a forfeit or a wrong verdict.
Two of the stalling runs and one of `siege-capped.json` failed on [the clock's readings of checks](../../testing/load/README.md#the-1-ms).

### Ten thousand sieges

`tollgate sim --kind siege` had a forfeit in **2 of 10,200 runs** at `857e098`. With those fixed, it had 2 in 20,000 more. In all four a party had crashed two or three times, and was down for 94% of its allowance or more.
Each was a defect of the player, and cost time at every restart.

| Seeds | What happened | The change |
|---|---|---|
| 710003680, 710009758 | A watcher had worked out its pick, and waited two fifths of a window for other challengers to go first | A game that is found with its clock running moves at once |
| 730000811 | Two keys of one process owed the same pick. The later key's duty was heard first, and its number hid the earlier one | A dissection is taken to be no later than any duty that shows it |
| 730008962 | A server had one worker on an answer, and waited an eighth of a window to call in the rest | Moves that are found at a restart get every worker at once |

With all three changes, **30,000 sieges on fresh seeds (750,000,000 on) had no forfeit**, and nor had 2,000 `deadlines` runs. At `ee429d1`, which has audits, 4,000 more sieges and 1,500 runs of the default mix broke no promise. A seed replays its run only on the build that it failed on.

That is evidence and no proof. A deadline allows for the work that one crash loses. What later crashes lose, and each restart's few round trips, come out of the response window once the allowance is spent. Enough crashes would still exhaust it (reasoned).

Three lots of 3,000 runs of the default mix had one failure, at seed 760001285, which `857e098` has too. A watcher that was never cut off forfeited. It was one process with two keys, on one core little faster than the floor.
One key led on six answers that the other only followed, and those moves went before the other's own. [A process needs the speed for each of its keys](declared-speed.md#what-is-left), and this one lacked it.
`tollgate watcher` has one key. So [has a watcher in `deadlines` now, unless it has the speed for two](../runs/review-of-replaced-tests.md#two-keys-on-one-core).

## Warm pricing

The first pick that came within a tenth of a window of a dissection got a *warm* move: one position and the VM's steps, with no replay. Warm moves went before all others,
each cold move was padded by a whole game of them, and a warm deadline allowed for one replay after a crash. It does what was hoped against a staller.

But it is a promise that the server has its trace, and an honest server may not. It forfeited with no cache, which the guarantee covers. To hold each trace for as long as
a pick may be on its way, a 7B server would need about 92 MB for each floor that it declares: 575 MB for each 624 s of work, held for ten windows of 10 s.
That is 64 GB at the least speed admitted, and 570 GB for a GPU (reasoned). And a crash loses them all at once.

The 8.5 h also needs a challenger that is always prompt. A cheater who answers at once leaves a real one no time to work ahead, and so gets some cold rounds back (reasoned).

## What would take the horizon out

With nothing cached, an honest server needs one replay for each of its moves. So under any rule that it survives, a staller gets one horizon a round, and the only lever is fewer rounds.
None of this is built.

| | Rounds at 7B | Last verdict (computed) | Cost |
|---|--:|--:|---|
| Arity 32, the default | 10 | 27.7 h | |
| Arity 120, which an operator can set today | 8 | 23 h | Up to four times the roots in a dissection |
| Dissections of up to 2,048 roots, sent in pieces as claims are | 4 | 14 h | 64 KB a move, and pieces in the rules, the feed and every player |

Eight hours would take one round and a half.
