# Log time

Current in outline. Its reasons to pause are replaced by [one-governor](one-governor.md), and its guarantee by [overload](overload.md).

## The problem

Deadlines must not run while the judge cannot hear anyone, yet nobody may be able to stop the clock:
a cheater who could would never time out. And the five replicas must agree on the time at every entry.

## Options

| Option | Verdict |
|---|---|
| The leader stamps each entry with its wall clock | A 10 s pause costs every party 10 s, and a wrong clock forfeits every game at once (reasoned) |
| Stamp entries, and subtract outages that the next leader detects | A pause of all five has no next leader, and overload is not an outage (reasoned) |
| Count entries | A flood speeds the clock up and silence stops it (reasoned) |
| **Ticks: entries that each add a small capped step, one in flight at a time** | Chosen. Whatever stops commits stops the clock, so nothing has to be detected |

The rule is `crates/judge/src/ticker`. A tick is due every half of `max_tick_ms` and adds the real time
since the last one, up to the cap. With a fixed step, log time would fall behind whenever a tick was
late; with the cap at twice the interval it keeps up until a commit takes 40 ms. Between distant sites, [several are now in flight](ticks-between-sites.md).

The first draft ticked every 100 ms with a cap of 200 ms, to save flushes. But under overload a party is
only sure of a few batches a tick, so the deadline for delivering a storm's moves grows with the step,
and stallers get that time too. Hence 40 ms.

**Overload.** A tick waits for the guaranteed batches that were admitted before it fell due, and for no
others. The due time is fixed when the previous tick is proposed, so later arrivals cannot push it back.

**Grace.** A new leader, or one whose tick is a second late, writes off half a second while clients find
it again. One grace never leads to another. Otherwise a judge whose every turn took over a second would
give grace for ever, and overload would freeze the clock after all.

## What was checked

The model drives the shipped `Ticker` on two replicas through elections, 10 s outages, failed and late
commits, and a queue served in any order. A deposed leader goes on ticking. In every state: log time is
not ahead of real time; each outage has cost at most one step; at most one tick has been proposed ahead
of an admitted batch; a new leader has given its grace; and the leader will tick again even if its queue
never empties and each of its turns takes 10 s. That held in all 316,458 states with three waits, and
all 17,307,927 with five.

The checker breaks each of these mistakes:

| Mistake | What breaks |
|---|---|
| Steps of up to 2 s | An outage is charged to the parties |
| Ticks ignore the queue | An admitted move waits while its deadline runs |
| Ticks wait for an empty queue | A flood stops the clock |
| A tick whose outcome is unknown is sent again | Log time outruns real time |

The model has one queue, the leader's. Time that a batch spends on its way there is not protected.

## Refused moves

The count that is described here has given way to [a smaller guarantee](overload.md#whom-the-clock-waits-for).

Ticks waited for every move and challenge from the moment that it was read, whoever had signed it and whatever became of it. A
refusal is free, so anyone could slow the clock for nothing: with forgeries, with keys that have no stake, or with a stake that is
never put at risk. That makes nobody late, but it keeps servers unpaid and silent cheaters alive.

| Option | Verdict |
|---|---|
| A fee for a refused act | A refusal would change the state, and a retry would no longer be harmless (reasoned) |
| Wait only for the guaranteed batches | Too little (reasoned): each stake still buys four full batches a tick |
| Wait only for parties that owe a move | One challenge buys that for hours, and a challenger owes nothing yet (reasoned) |
| Wait only once the signature has been checked | A flood of forgeries would then run an honest party's deadline (reasoned) |
| **Stop waiting for whoever keeps being refused** | Chosen |

Each refused act is held against a bonded party for a millisecond of log time, and each accepted one takes a millisecond off. Past
16 s, ticks do not wait for it. It is still admitted and served in its turn. That is three times what a player on 32 cores can have in flight in one lane, and so
repeat after a failover. A move that a verdict overtook is not counted, since an accomplice can bring that about. Moves and challenges
are [counted apart](../bugs/bugs.md#found-by-a-second-reading-of-the-changes-made-for-speed). Strangers are
not waited for at all. Before the signature is checked there is only the session to go by: it is trusted until a batch proves unfit,
and again once one proves fit, so an honest party's first batch is waited for.

*Measured* with `cargo bench -p tollgate-judge -- refusals`, where 200 bonded parties send refused picks as fast as they are
answered. One run each, on a busy machine; log time as a share of real time:

| | First 5 s | Second | Third |
|---|--:|--:|--:|
| Ticks wait for all | 0.15 | 0.18 | 0.22 |
| Now | 0.64 | 1.00 | 1.00 |

What is left. Each stake still buys 1,000 refused acts a second that are waited for, where it bought about 25,000. Each new session gets
eight signature checks waited for. A cheater that sends garbage loses the protection for its honest games too. And games that are
paid for slow the clock as they did, which is the guarantee at work: `flood.json` is mostly those.
