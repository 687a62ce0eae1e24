# One governor for log time

Current.

## The problem

[Log time](log-time.md) began as one rule of 140 lines. Each bug since then added a reason to stop it, and each reason lived where its bug had been found.
At `4071d756` there were seven mechanisms. Five of them stopped the clock by queueing a batch that did not exist, under replica 0's key. So:

- Nothing could say why the clock stood still. Three metrics summed some of the reasons, and the rest had none.
- Presence and the three probes of the parties' port were started by the daemon, so the simulator never ran them.
- The budgets read Tokio's clock, and their tests needed a runtime.

## Options

| Option | Verdict |
|---|---|
| Keep the false holds, and label each with its reason | It gives the metric. But the decision stays in five tasks, and the proposer's queue goes on carrying what is not a batch |
| One budget for all pauses, as a rate limiter has | A crowd at the port can pause the clock for five sixths of the time. It would empty the budget before an outage came (calculated) |
| One struct of all signals, sampled at every tick | A headcount walks every party, and a tick is considered every 4 ms. The crowd's rounds count polls of the port, on purpose, and would have counted the proposer's (reasoned) |
| **Signals as events, a budget for each kind, and one table of pauses** | Chosen |

`clock` is pure: `Governor::handle(now, signal)` in, and `poll_tick(now)` and `pause()` out. `clock_driver` has the tasks. A transport offers four calls (`PortProbes`), which the daemon and the simulator both implement.
No threshold changed, and the file of missed parties has the same bytes.

## What the false holds had got right

The obvious governor is "tick unless any reason applies". That is a different rule. A false hold, like a real one, held back only the ticks that fell due after it was taken.
So two pauses that overlap for ever, each of which keeps ending, let a tick through each time. With a plain "or" they would stop the clock for good.
The table therefore keeps when each pause began. The test is `overlapping_pauses_that_each_end_cannot_stop_the_clock_between_them`.

That also made the leader's dial of its own port simpler. It is a pause that begins 300 ms from now, and is withdrawn if the dial succeeds.

## Which reason is shown

Every tick waits a moment for a commit, and often for a queued move. Those two count only once the tick is so late that log time is being lost.
Each reason's time is counted in full while several apply, as the older metrics did. The status shows the first in a fixed order, with causes ahead of their effects: a leader that no follower can call also finds most parties absent.

The log has a line only when a reason has taken over half of two seconds. A follower that lags pauses the clock for 800 ms at a time, so a rule of "paused for a whole second" would never have shown it.

## In the simulator

Each connection that a party dials has one more call, on which the shipped code exchanges pings and padding. That is so in every kind of run.
The kind `clock` strikes with one fault at a time, and each comes with a bound on the log time that may pass meanwhile (`checks/pauses.rs`).
Holding runs only to "no honest party loses" would not do: a party's allowance hides seconds of a clock that should have stood still.

| Planted bug | Caught in run |
|---|--:|
| `clock-outruns-commits` | 7 |
| `clock-gives-no-grace` | 1 |
| `clock-ignores-path-probes` | 1 |
| `clock-ignores-queued-moves` | 4 |
| `clock-ignores-follower-lag` | 7 |
| `clock-ignores-absent-parties` | 2 |
| `clock-ignores-a-jammed-port` | 1 |
| `clock-ignores-unread-buyers` | 14 |
| `clock-forgets-an-outage` | 4 |
| `clock-forgets-stranded-parties` | 4 |

Eight of those figures are from one build with the bugs behind a switch, and all but the last are from before the episode below was added. The pause for a crowd has its bug in the kind `crowd`.

The last one survived 100 runs at first. The episode that was meant for it cut the parties off and lost two replicas at once. But parties keep a connection to the leader too, so some surviving replica always saw enough of them fall silent.
The parties must first have reached only those two replicas, for longer than an absence is remembered.

The first runs with presence found [one bug](../bugs/bug-clock-waits-for-a-party-that-waits-for-it.md), between two parts that had never run together.

## Size

The aim was less code than before, and that was missed.

| Lines | Before | After |
|---|--:|--:|
| Code, without comments, blank lines and tests | 1,319 | 1,742, of which 881 are pure |
| Comments | 304 | 401 |
| The longest file, without its tests | 497 | 272 |

The proposer lost about 60 more. The guess had been that the seven mechanisms repeated each other. They do not: each measures something else, and only the false holds and their metering were copies.
What is new is the list of reasons and its accounting, the metric and the log, the trait that lets the simulator in, and the imports of twice as many files.
Less code would take fewer reasons to pause, and the planted bugs show that none of these covers for another.
