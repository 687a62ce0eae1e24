# The flood's freeze, its receipts, and a forfeit

Current.

**A batch no longer cancels the log time that its owner's last batch paid for.** That brought the flood with thirty connections back under its goal of 5 s.
The slow receipts in a flood turned out to be a queue that had moved, and they were left as they are.

Figures are *measured* with `tollgate load --judge-cores 1 --history`, on virtual machines of 8 cores that ran nothing else. Their hosts were shared, and their speed varied by up to half.
A *freeze* is the longest span in which log time gained under 1 s.

## The freeze

At `857e098`, `flood.json --mob-connections 30` froze for 4.8, 5.8, 9.4 and 11.4 s. [The turn for overdue batches](guarantees-that-fill-a-core.md) was suspected.
The leader was made to print, at each tick, what it had proposed and why. This is the worst 4 s of the third run:

| Proposed in 400 ms of log time | Cost, in acts | Guaranteed to about 33 owners |
|---|--:|--:|
| Moves that held the clock | 28,000 | 13,000 |
| Challenges that held the clock | 9,700 | 13,000 |
| Overdue batches | 8,600 | |
| Other moves and challenges | 100 | |

So overdue batches were a fifth of the work. The larger fault was that the clock waited for twice the guaranteed rate of moves.

Each batch that is served pays for a stretch of log time. Service beyond the guarantee must run up no debt, so the stretch was counted from the present. But it also *replaced* what had been paid before.
A full batch of picks paid for 500 ms, a lone pick then set that back to 40, and the clock waited for the next full batch at the next tick. An attacker who alternated the two on purpose would have had twelve times its guarantee (*calculated*).

An account now keeps the later of the two times. No party waits longer than it already could, since a full batch always paid for that long.
The turn for overdue batches was also cut to one batch a tick. It had been counted in a weight by which two full batches of challenges fitted.

| Workload | Runs | Freeze, s | Verdict p99, s | Receipt p50, s | Purchase p50, s | Run time, s |
|---|--:|---|---|---|---|---|
| Thirty connections, at `857e098` | 4 | 4.8 to 11.4 | 37 to 178 | 2.8 to 4.8 | 16 to 44 | 161 to 229 |
| The same at `98034d6`, with the fix taken out | 1 | 4.3 | 28 | 2.6 | 13 | 118 |
| **The same at `98034d6`** | 6 | **2.6, 2.8, 2.9, 3.7, 4.1, 4.2** | 10 to 26 | 2.2 to 3.2 | 11 to 15 | 91 to 166 |
| `flood.json` | 5 | 2.2 to 2.6 | 2.1 to 3.5 | 2.2 to 2.8 | 11 to 14 | 55 to 70 |
| `flood-transfer.json` | 5 | 1.8 to 2.8 | 1.5 to 3.4 | 1.9 to 2.6 | 11 to 15 | 59 to 78 |
| `flood-transfers.json` | 5 | 2.2 to 3.3 | 1.7 to 2.8 | 1.9 to 2.7 | 17 to 19 | 63 to 79 |

The second row ran on a machine where the fix gave 2.9. All 21 runs of the last four rows kept every promise, and none had a needless election.
Four more runs with the fix and the printing froze for 3.5 to 4.0 s. One of those failed [the rule on clock readings](#the-clock-readings).
At `ee429d1`, where a mirror follows the run, two runs with thirty connections froze for 4.0 and 4.1 s. The margin is thin, since the guarantee alone nearly fills the core.

### What it costs

Each pair ran on one machine, at `98034d6`.

| Workload | Measure | Without the fix | With it |
|---|---|---|---|
| `siege.json`, on all cores | Clearing p99, s | 37.5, 45.2 | 43.5, 43.4 |
| `surge.json` | Freeze, s | 6.0, 4.2, 4.3, 5.3 | 4.0, 3.6, 5.6, 5.6 |
| | Verdict p99, s | 6.7, 4.2, 12.2, 4.6 | 5.8, 6.6, 6.5, 8.0 |
| | Receipt p99, s | 6.6, 5.3, 9.0, 8.0 | 21.8, 8.1, 14.8, 7.0 |
| | Run time, s | 201, 186, 231, 221 | 210, 205, 202, 204 |

Only the surge's receipt p99 may have risen. It did in three pairs of four, and no cause is known. The surge freezes for over 5 s in half its runs, with the fix or without.
The first surge with the fix failed the rule on clock readings. The other runs kept every promise.

## The receipts

Receipts in a flood took 0.2 s at `65b0883`, and take 2 to 3 s now. The floods offer 30,000 purchases in 3 s, and the shared core takes about 800 claims a second beside the games.
So purchases queue for over half a minute somewhere. Receipt time counts only the wait after a claim is ready.

A sale first asks the judge whether the user can pay. At `65b0883` a replica answered few such queries, so servers declined most orders, and the buyers waited and tried again.
`49287ff` made those queries cheap. Orders are now taken sooner, and part of the queue stands where receipt time sees it. **The user waits about a third as long.**

| `flood.json`, one run each | Receipt p50, s | Purchase p50, s | Purchase p99, s |
|---|--:|--:|--:|
| `65b0883` | 0.3 | 44 | 83 |
| `857e098` | 2.7 | 17 | 67 |
| With the fix above, and a sale's query as dear as a page again | 1.3 | 37 | 56 |

Three ways to a shorter receipt time were considered.

| Option | Result | Verdict |
|---|---|---|
| A server declines orders while over 100 of its claims have waited 250 ms | Receipt p50 0.5 s, purchase p50 40 s, and some purchases were not made in the run's 240 s | Worse for users |
| Claims get a weight of 6 or 12 in the fair queue, and not 3 | With thirty connections, receipt p50 2.8 and 1.9 s. The freeze was 5.2 and 5.9 s | Gives the freeze back |
| A server holds an order until the judge has room | Moves the same wait out of the measure (*reasoned*) | No gain |

Only a cheaper claim would shorten both times.

## The forfeit

`tollgate sim --kind overload` was run on 7,000 seeds at `857e098`. None broke Response or Pace, as seeds 860 and 110291 once had. But in seed 2741 **an honest watcher lost by timeout**, without being cut off.

Its pick was sent again after a hand-over, and was answered as a repeat. That answer does not say what is owed next, so the game was marked *astray*, to be looked up at the next review.
A dissection arrived before that review, drawn by another challenger's pick. Each dissection put the review off, as a sign that all was well. So the game was never looked up while the others played on.

A dissection now puts the review off only if no game is astray. A test of the dockets fails without that. With the fix, 6,000 runs on three builds broke nothing.

## The planted bugs

All 26 were planted again at `9b499c8`, or a little later. One was missed in 1,000 runs: `refund-goes-to-the-server`. Since challengers refund users, that bug robs a challenger, whose reward hid the loss.
The simulator now checks a watcher's balance apart from its stake, and catches the bug in the first run.
Two others are caught only late, in runs 701 and 702 of 1,000: `picks-in-the-order-heard` and `schedule-forgets-a-cut-off`.

## The clock readings

[The rule on clock readings](../../testing/load/README.md#the-1-ms) failed 4 of 59 runs of the floods, the sieges, the surge, the stalling storm and `every-fault.json`. No slow check was found behind that, and the rule is unchanged.

| Over the 59 runs | Processor time, s | Readings over 1 ms | For each second | In a batch with a page fault |
|---|--:|--:|--:|--:|
| Checks | 1,007 | 368 | 0.37 | 1 |
| The control loop | 814 | 312 | 0.38 | 0 |

- Two of the failures were by the count of slow readings. Those come in bursts, on several replicas and threads at once. In the surge that failed, all ten fell into two bursts of under 0.1 s, exactly two minutes apart. The rule takes them for independent.
- Two were in `every-fault.json`, by one or two readings. Its replicas are restarted, so a process has few checks, and p99.99 is about its longest.
- With every reading over 250 us logged, one run of `every-fault.json` had none at all. Another had thirteen, of seven kinds.
