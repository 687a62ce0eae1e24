# Declared speed

Current.

## The problem

A deadline counted every owed move at the speed of one slow core. A cheater who hurries to lose hides that. One who goes silent on 8,000 answers at 7B was owed 58 days,
and one who moves at the last moment 578 (computed). On `storm.json` the same plays took 137 s and 665 s (measured).

Delay cannot be abolished, because a staller looks like an honest server under siege. But no server sells 8,000 such answers on one slow core.

## Options

| Option | Verdict |
|---|---|
| A higher floor | Shuts out small machines, and a cheater with more answers is owed more again |
| Shorten a server's other deadlines once one lie is proven | Its right answers fall (reasoned) |
| Refuse challenges past some load | A cheater fills the quota with accomplices |
| **A declared speed, and a cap on claims** | Chosen. To sell much, a server must have declared much, and its deadlines are set for what it declared |

    deadline = now + window + stretch + (owed - largest) / speed + 2 * largest + delivery owed + allowance

A party's *load* is one worst move for each pending answer and open game. The judge refuses a claim that would take it past the speed times the operator's *horizon*.
A speed can be lowered only with nothing open. So `owed / speed` is at most the horizon while each answer has one move owed.

A server's deadline may come sooner still, by its [reference schedule](reference-schedule.md).

## A challenge past the cap

The cap refuses no challenge. At first, one past the challenger's own cap locked a larger bond: the price of the time that its moves would be given.
In a simulated run (seed 101279 of `deadlines`, at `65b0883`) decoys took both watchers past their caps. A challenge then locked 8,740 credits in place of 6,220, neither could afford that,
and a wrong answer became final. So a larger bond is a refusal for load by another name.

| Option | Verdict |
|---|---|
| Always lock the price of the time | Load no longer matters, but every poor watcher is worse off |
| Lock as much of it as the challenger can afford | An attacker keeps nothing spare, and decoys still drain a watcher faster |
| Give no time for what is not paid for | An honest watcher forfeits |
| **Lock no more, and take the unspent reserve too if the game is lost** | Chosen |

The judge cannot tell a poor watcher from a poor attacker, so either both get the time cheaply or both are refused. A slow false challenger now pays at most 9.7 prices
for a game on a 7B answer, where the full price of its time is up to 42 more. It can delay a right answer's payment by that, and can change no verdict.

## Why an honest party is never late

Say that the party has *m* threads, each at least as fast as the floor, and that together they have its declared speed *v*. It starts moves in the order in which the judge counted them.
Take a move of work *w* that is counted at time *t*, when the party owes *W* in all and no move is larger than *L*.

1. Work that no deadline counts is left at its next break. So from *t* + `stretch` until our move starts, every thread is on a move that was owed at *t*.
2. Those moves come to at most *W* - *w*, and are worked off at the rate *v*. So our move starts within (*W* - *w*) / *v* more.
3. One thread makes it, in at most *w*. As *v* is at least 1, (*W* - *w*) / *v* + *w* is at most (*W* - *L*) / *v* + *L*.
4. A crash loses what the threads have in hand, which is at most *L* of each one's time. That is the second *L*. What further crashes lose comes out of the allowance.
5. Moves wait to be sent in the order of their urgency. Ours waits for no more than the delivery of all that was owed at *t*, which no speed shortens.
6. A cut-off delays all this by its length, and the allowance is added whole. A late move takes from the allowance only as much as it was late by, so what is left covers what remains of the cut-off.

A server goes by deadlines, since each answer has its own allowance. Of the moves that go before ours, take the one that was counted last. Its deadline counts them all, and is no later than ours.
Raising a speed changes no deadline that is set, and step 2 holds for later ones because the party has the speed before it declares it.

The response window covers what is left out: the time for news to arrive, the moves already sent, and the eighth of a window by which the scheduler lets moves fall behind before it calls in every thread.

## The model check

`rules/src/clock/model.rs` runs the real `Clock` under stateright, with no response window. The party has one to three threads, exactly its declared speed, and no cache. An opponent places four moves
of two sizes, other work on idle threads, one crash, and cut-offs that use the whole allowance. No move is late. The checker finds a forfeit for each of six mistakes: no stretch, no time for a crash, the largest move
divided by the speed, delivery divided by it, a party that uses one thread, and one that takes the newest move first.

Its first counterexample was other work that outlived a crash and so made a second stretch. The model now ends that work with the process, and the roles start their games before any other work.

It leaves out a server's allowance for each answer, a speed that rises in mid-game, and the real scheduler. The simulator has the first and the last.

## What the formula asked of the scheduler

The scheduler kept *one* worker on the most urgent move. That is all that the floor speed needs, and too little for any other. Reading it against the argument found three faults.

- **One answer had one worker**, which owned its trace. Challengers who scatter over one answer then hold a party to one thread, while its deadlines are divided by all. Once moves fall behind, further workers now replay the same answer.
- **Only one worker gave way** to an urgent move. Now all do, once moves fall behind.
- **Memory and checks take threads.** Opponents can make every trace a whole context long, and a watcher's checks keep half of its workers. A party measures only the threads that are left (`Setup::sure_workers`).

## What a party declares

It times moves on all those threads at once, by the wall clock, and declares at most half of the result. It opens at a quarter, and raises that when its load calls for it. Opening at half would leave no room for
a lower measurement after a restart. Opening at 1 would make a fast server dear to challenge. A server sets each order's load aside before it runs it, so the cap never refuses a finished run.

At first a server measured itself only once. In the first run of `storm-stalling.json` the honest servers started on a machine with five times as many busy threads as cores, and could vouch for a speed of only 1.
The busiest stopped selling, and the run could not end. A server now measures again whenever its limit holds it back.

## Results

These are from before [the reference schedule](reference-schedule.md#on-real-processes), which shortened the stalling storm.

| 8,000 `7b-shape` answers at the least speed admitted, 694; window 1 h, horizon 2 h, allowance 4 h | Before (computed) | Real rules, simulated time | `rules::Outlook` |
|---|--:|--:|--:|
| Silent | 58 d | 6.37 h | 6.37 h |
| Last moment | 578 d | 27.68 h | 27.69 h |

The challenger there moves at once. The test is `adversary/tests/games/outlook.rs`.

On real processes, with a development build on a shared machine that mostly had four to six times as many busy threads as cores:

- `storm-silent.json`: verdict p99 77.7 s, which misses the goal of 65. A second run, of a later build while the machine was emptying, gave 58.8 s. The formula gives at most about 60 s from the demand that goes unanswered. The prompt rounds before it come on top, and a busy machine makes those slow.
- `storm-stalling.json`: verdict p99 197.9 s and at most 217.1, against a goal of 220. An earlier run could not end (above), and another was stopped because the machine was far busier still.
- `siege-capped.json`: no forfeit in 60,000 games, and clearing p99 52.3 s.

Half of the runs of `tollgate sim --kind deadlines` now have honest parties with 2 to 8 slow cores, no cache and all their speed declared, under a mob of up to 16 that scatters over every answer. No honest party
forfeited in 500 runs of that kind. With the scheduler as it was (`sim/planted/one-worker-for-any-speed.patch`), an honest server forfeits in 2 of 150. Such a mob on a *wrong* answer can outspend the reward, so that an honest watcher gets only part of its fees back. That limit was known, and these runs reach it often.

At `b3ad081`, in a release build, each run on a quiet virtual machine of 8 cores, and with its history checked:

| Workload | Verdict p99 | Goal | Refund p99, against 1 s |
|---|---|--:|---|
| `storm-silent.json` | 59.0, 59.0, 59.6 s | 65 | **1.24, 1.31, 1.79 s** |
| `storm-stalling.json` | 194.4, 194.4, 194.7 s | 220 | 0.78, 0.86, **1.12 s** |

`siege.json`, `siege-capped.json` and `two-faced.json` had no forfeit. Nor had 10,000 `deadlines` runs (seeds 100,000 on), of which about half are at exactly the declared speed. **Four of them broke other checks**:

- At seed 101279 a wrong answer became final, which changed [the rule for a challenge past the cap](#a-challenge-past-the-cap).
- At seeds 100905, 105389 and 108367 a watcher that only won ended 1 or 2 credits poorer, as in four of 2,000 `overload` runs (by up to 8). The cause is the [cap on repaid fees](refunds.md#the-finder),
  of which the check knew nothing. It excused any loss once fees passed the whole reward, and none below that. It now works out what the cap leaves unpaid, to the credit.

## What is left

- **The horizon is still in every round.** Warm pricing takes it out, and [makes honest servers forfeit](reference-schedule.md#warm-pricing).
- Accomplices who scatter add moves that the cap does not count. They pay a fee for each.
- A watcher measures itself only when it starts.
- One key that plays on two models, or one process that plays for two keys, must have the sum of their speeds. Nothing checks that, and for two challengers [it may not be enough](../runs/review-of-replaced-tests.md#two-keys-on-one-core).
