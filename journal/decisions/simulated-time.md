# Work that takes simulated time

Current.

Outside trials made a watcher lose by choosing the order of its work, unbonded it for forty credits, and stopped log time with a flood.
The simulator had made 30,000 clean runs on the same code. In it work took no time, nobody was short of stake, and its adversaries
attacked the game and not the honest parties. All figures here are measured, on a busy machine.

A run now has one of three kinds, which its seed decides unless `--kind` does. Of eight seeds:

| Kind | Seeds | What is weak | Who attacks |
|---|--:|---|---|
| `faults` | 5 | Nothing; it is the [old run](simulator.md) | Every kind of fault, a cheater and a mob |
| `deadlines` | 2 | Honest parties: mostly one core at exactly floor speed, no cache, no allowance, and stake for one to six decoys | Also a schemer, with decoys, an accomplice, held-back moves in a chosen order, and self-contradiction |
| `overload` | 1 | Replicas: one or two cores, 50 to 200 times slower than real ones | Also 2 to 16 bonded parties on one connection or one each, rogues who ignore credit or hang up, and hand-overs |

The kind [`audits`](audits.md#in-the-simulator) lays audits over the others. Two more kinds came later: [`standby`](standbys.md), and [`siege`](reference-schedule.md), in which every honest party has exactly its declared speed and spends its whole allowance.

## How a blocking job takes time

A party's worker is a loop of ordinary blocking code. It must be able to stop in mid-move, so that news can arrive and it can yield.

| Option | Why not |
|---|---|
| Run the job at once, and delay what it sends | The loop would take every waiting move at one instant, so the order of work could not be attacked. Reasoned |
| Make jobs futures | It changes the product for a test, and the product would declare its own cost. Reasoned |
| Stackful coroutines | `unsafe`, to reach the coroutine from inside a trace. Reasoned |
| **A thread for each job, in lockstep with the simulator's** | Chosen: `world/cores.rs`. The digest is the same on any number of threads |

The small model is registered with the floor speed of a large one, so a decoy of 32 tokens costs a second of simulated time and little real time.

A replica's jobs are too many for a thread each. Each runs at once and is then charged what the work meter counted. At first its result also
came at once. That made a new leader believe that its rules were infinitely fast, so `Cpu::spawn_with_result` now holds the result back.

## The new checks

- **Vigilance.** A watcher that has lost no game is never unbonded for a response window, and ends no poorer than it began.
- **Soundness, for a poor watcher.** A lie must fall if the watcher had found it, and could afford to challenge it for a whole response window.
  When all is over the schemer files one more lie, which must fall in any case.
- **Pace.** With no fault on the judge, log time gains a second in every five, plus the time for work that the judge cannot put off.

The first bound on pace was a flat five seconds, and that was wrong. Ten hand-overs in four seconds break it by design, since each new
leader waits half a second. So does a judge that serves eight batches a second and owes sixteen parties their guarantee. The bound now has
terms for the guarantee, for the batches in hand at each tick, and for each hand-over that the operator asked for (`scenario::Burden`).
None grows with how much a flood sends. The limit on an unanswered batch has a like term. On the slowest machines with many
hand-overs these terms come to tens of seconds, and such a run checks little.

## What it found

Before any fix, 14 of 200 `deadlines` runs had a watcher that was within its allowance lose by timeout, and in over half of all runs a watcher was unbonded.
Log time froze for over five seconds in 23 of 24 `overload` runs.

After the first design for overload, it still did in 26 of 40, for up to 24 s and with a single connection. Then, one after another:

| Cause | Seen as |
|---|---|
| The leader's pipeline was bounded in bytes, at an assumed speed, and each tick waited behind all of it | Those freezes |
| Credit grew while a new leader's pipeline swallowed batches | Waits of 13 to 22 s, in 4 of 300 runs |
| A withdrawn batch still counted against its owner in the fair queue | A wait of 14 s |
| A batch that was read while its connection was being identified stayed a stranger's | By reading, while looking for the last |
| A row that failed to load was read again inside its check | 4 of 200 `faults` runs |

With those fixed, seeds from 1,000 gave no violation in 2,000 `faults` runs and 2,000 `deadlines` runs, and one in 600 `overload` runs.
At seed 1,303 a watcher that had only won was five credits poorer: sixteen accomplices had paid more in fees than the reward could repay.
That is a [known limit](least-stake.md), so the check now allows for the watcher's fees on just such answers.

## Planted bugs

| Bug | Caught in run | As a breach of |
|---|--:|---|
| Picks in the order in which they were heard of | 22 | fairness |
| Work on games that the watcher could not afford | 111 | fairness |
| An open game's fees do not count as stake | 3 | vigilance |
| A contradiction keeps the challengers' fees | 9 | vigilance |
| The queue is at the judge: no credit, no fence, and the clock waits for everything | 1 | response |

The fourth survived 400 runs until vigilance also counted a watcher's wealth. The last is three fixes taken out together. Of 40 runs:

| Taken out | Broke pace | Left a batch unanswered |
|---|--:|--:|
| All three | 21 | 16 |
| Credit | 0 | 24 |
| The limit on what the clock waits for | 5 | 3 |
| The fence | 0 | 2 |

The thirteen older bugs are all still caught, the last in run 173. One of them now trips an assertion, and that aborted the whole campaign:
tokio's `ShutdownRuntime` panics again if dropping one task wakes another. A panic hook replaced it.

## What it does not cover

- Tickets, handshakes and connections' memory. A simulated connection is simply told whose ticket it has shown.
- A server's selling takes no core from its defence.
- A replica's network and Raft threads cost nothing but a charge for each byte of the log.
- Slow parties and a slow judge in one run.

A batch is checked in one piece. One with 218 signatures holds a thread for about 5 ms of a real core, and a tick may wait behind it.
