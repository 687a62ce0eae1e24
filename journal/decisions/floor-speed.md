# Floor speed

Current for the floor. Deadlines now count work at a [declared-speed](declared-speed.md).

## The problem

A deadline includes the work of every move owed, at the model's floor speed. Too high a floor makes an
honest party on a modest machine forfeit. Too low a floor is time for stallers: a cheater who owes 8,000
moves may sit on the last for the floor's time for all of them.

## Options

- *The operator benchmarks a machine.* Reasoned only. The manifest would depend on which machine and how
  busy it was, and no test or simulation could be replayed.
- *A table for the built-in models.* Reasoned only. Leaves out every GGUF file.
- **A price for each unit of work, times the counts that the shape gives.** Chosen. The units are a weight
  in a batch, a weight read for one position, a value and a head attended to, a byte hashed, and a VM step.
  [An audit](../runs/audit-of-the-machine.md#ordering-the-draw-that-the-floor-forgot) added a token drawn from, which counts only in narrow models.

## Calibration

The first prices came from a trial of the arithmetic made before the engine was written, and were meant
to be a quarter of one AVX2 core. The engine turned out faster. Measured on one core with AVX-512, the
fitness check had 15 to 17 times the floor on tiny and 12 times on smollm2, and on a prompt of 8,000
tokens a move took 2% of its time, attention being priced far too dear.

| Price in picoseconds | First | Now |
|---|---|---|
| A weight in a batch | 125 | 80 |
| A weight read for one position | 350 | 300 |
| A value attended to | 250 | 60 |
| A head attended to | 8,000 | 2,500 |

Tokens a second on one thread, on a machine with three times as many busy threads as cores:

| | Floor: prefill, decode | Measured, AVX2 | Measured, AVX-512 |
|---|---|---|---|
| smollm2 (two runs) | 93, 25 | 413-418, 101-108 | 810-936, 127-171 |
| 7b-shape (one run) | 1.9, 0.5 | 3.6, 0.73 | not run |

Those are by the wall clock, so the load counts against them, and most against 7b-shape, which ran beside
six other copies of itself. By processor time with AVX-512 it had 5.3 times the floor. The worst single
move, replay included, took 0.14 of its time on an answer of 68 tokens, and 0.39 on one of 3. Short
answers are the tight case, because running one position again to look inside it is then most of the work.

## The check

Before it stakes, a party times one move from nothing, through the longest node. It takes the best of
three, by the thread's processor time: by the wall clock, a cluster starting on two cores would fail its
own members. So the check says that the processor is fast enough, and not that it is free. It also holds
the registered manifest against the model, since too few steps for one node would frame every honest party.

A party that is too slow takes on nothing new, but goes on playing the games that it has.
