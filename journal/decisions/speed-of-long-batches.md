# A server's speed comes from long batches

Current.

## The problem

A server on SmolLM2-1.7B sold 0.03 answers a second where its engine made 0.4, with a horizon of two windows.

## What bounds sales

An answer of 1,020 + 129 tokens is *W* = 164 s at the floor speed. A server that sells *r* a second has *r* × window of them pending.

| Bound, calculated | At 0.4 answers a second |
|---|---|
| The cap: *r* × window × *W* ≤ speed × horizon | The usual horizon is two windows, so it needs a speed of 33. The rate of 0.03 means that it had 2 or 3 |
| The cap under `tollgate up` | Its horizon holds four whole contexts, which is 92 windows here. A speed of 1 will do |
| Stake | About 4.5 million for each answer: 0.1 billion for a window of a minute, and 6.5 for an hour. `up` stakes 1,000 billion |
| The buyer's credits under `up` | About 23,000 answers |
| Lanes | One prompt at a time. See [the queue](queue-and-growth.md) |

So the cap had two faults. The trial was a challenger's move of ten positions, which is bound by memory, while a server's load is long batches. And only a third of the result was declared,
though the horizon was chosen for half. Even a perfect trial would then have let a server sell two thirds of the prompts that it can read.

## Options

| Option | Verdict |
|---|---|
| Time long batches, and declare half | Unsafe. Opponents choose the work, and a machine can be several times slower on short or steered answers |
| Declare by the slowest kind of work | Safe, and close to what we had |
| A longer horizon | Every staller gets it too |
| Count each move as at least a full batch, in the manifest | No state at the server. But it raises the fees and deadlines of short answers tenfold, and leaves registered models as they are |
| **Declare by long batches, and limit what is sold of the slower kinds** | Chosen. A server, unlike a challenger, chooses its work |

Only the last was built.

The server times five kinds of work on all its workers at once: the shortest whole move, and a full batch each of prompt, of sampled output, of steered output, and from the middle of the longest run.
The last runs on a cache that was never filled, since getting there would take minutes. From these it predicts each answer's worst move.

An answer's *shortfall* is 1.5 times that prediction, less what a deadline allows it at the declared speed. Most answers have none. The sum over all pending answers must fit the *slack*:
half of the response window and of the `stretch`, divided among a game's moves, since [the reference schedule](reference-schedule.md) carries lateness from one round to the next.
The speed rises only if that still holds. [The argument for deadlines](declared-speed.md#why-an-honest-party-is-never-late) then changes only in step 2, which may take the slack longer.

A watcher still times short moves, and declares for its processor. It must decode whatever a cheater chooses, and nobody plays on for it. A server now declares its device's speed with no standby.

## The prediction against real moves

`cargo bench -p tollgate-server --bench defence`, in the test profile, with nothing cached. One run on `tiny` and two on 1.7B, on an AMD EPYC whose other cores were busy. The margin allows 1.5.

| Answer | `tiny`, 2 threads: floors | Real ÷ predicted | 1.7B, 8 threads: floors | Real ÷ predicted |
|---|--:|--:|--:|--:|
| 1 + 1 | 23 | 0.79 | 71; 94 | 0.42; 0.45 |
| 10 + 2 | 24 | 0.81 | 76; 64 | 0.50; 0.82 |
| 64 + 64, or 40 + 20 | 19 | 1.11 | 60; 68 | 0.74; 0.89 |
| 4 + 1,000, or 4 + 300 and 4 + 200 | 16 | 1.17 | 71; 64 | 0.59; 0.79 |
| 1,020 + 129 | 27 | 0.98 | 75; 63 | 0.67; 1.13 |
| 8,000 + 100 | 27 | 1.07 | not run | |
| The most that it declares | 14 | | 26; 38 | |
| The trials took | 0.2 s | | 13 s; 10 s | |

I expected the shortest move on 1.7B at about 23 floors, from the memory's bandwidth. The trial gave 29 and 41, and a stream of such moves 71 and 94. Workers that read the same weights may fall into step and share the cache; that was not traced.
So on this processor the limit on short answers is more careful than it need be. It should matter on a GPU, where none of this has run but emulated.

## Trials beside sales

A server that declares half of its speed would fail a trial that shares its cores with its own sales. So the periodic trial is one batch beside them, and if that fails, another with the lanes paused.
Each rest between trials is drawn from half to all of its length. Before, 386 of 400 servers that had started together on one machine stopped selling within 7 s.

## Limits

- Answers of a few tokens use up the slack: about 100 of the very shortest on 1.7B at a speed of 33 (calculated). A buyer who has that many pending keeps the speed from rising far past two thirds of the shortest move's rate.
  That is still twice the old share. The manifest's option above would cure it.
- The judge tells a server how many answers are pending, and not which. It takes them to settle oldest first, so a short answer that a dispute keeps open is forgotten early.
- After a restart it does not know its pending answers' lengths. If they are many and its speed is high, it keeps that speed and sells no very short answer until they are settled.
- The simulator's machines have one speed for all work, so it does not exercise shortfalls.
