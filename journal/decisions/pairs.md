# Bounding the pairs of volunteers and challengers

Current.

## The problem

In [the tree](game-tree.md), each backer owed a move at every opposing child at once. So 1,000 volunteers that differ and 50,000 silent challengers made 50 million rows, events and deferred steps, for 52,000 transactions.

## The options

All but the last were reasoned, and not built.

| Option | What goes wrong |
|---|---|
| Admit at most so many volunteers | False ones take every place, and a right answer falls |
| Call volunteers in waves | An accomplice refutes each wave at once, and the silent challengers still owe a move to all. A cheater also gets half an allowance for each wave |
| Each player owes at most 64 moves at an assertion | A move against an opponent that has since lost is waived only at its deadline. So 64 bonds would hold an honest challenger up for an allowance |
| **Each backer owes at most its share of 262,144** | The same, but only with over a thousand bonded keys on one answer |

A backer that owes its share is paused, and is off the list that a new child wakes. It costs nothing more until it settles a debt. One that replies gets its next demand at once, so false volunteers still stall side by side.
Nothing is counted while the server is in play, so an ordinary game takes the steps that it took.

Two more sources of the same product had to go. A new child visited every backer, paused or not: hence the list of idle ones. And each new backer walked past every dead child: each walk now halves such a run.

| 50,000 challengers on a 7B graph, at arity 64 | Demands | Dearest check, by the meter | Most rows read |
|---|--:|--:|--:|
| With 1,000 volunteers that differ, before (calculated) | 50,001,001 | | |
| The same, now | 301,001 | 229 µs | 10 |
| 25,000 that scatter and 25,000 that follow them by name, every 50th from a cold dispute | | 289 µs | 11 |

The tests are the rules' `largest_disputes`. Their step proof is the toy model's. A stance grew by 24 bytes in memory.

## The model check

The limit is the host's, so three searches set it to 1 or 2, and so do 800 random games of ten parties. They hold two promises more: no backer owes more than the limit, and a paused one always has a clock running.
Five planted mistakes in the mechanism are caught, within 610 to 17,685 states. The two largest searches with races grew from 0.57 and 0.70 million states to 1.39 and 2.79 million, since a settled debt is now a task.
No search holds a paused backer to the bound on delay, which does not apply to it.

## The rows of a cold move

The plan expected a named move to read about 12 rows, where tests allow 8. A move that only backs a live assertion now reads no dissection, since the first such move was checked.
The largest disputes still read 11. Their lists are cut into chapters, which are rows too, and no earlier test of rows had a dispute that large. So this test allows 8 and four chapters. The meter charges for each.

## What is left

Past a thousand bonded keys on one answer, false opponents that lose before an honest party has replied can pause it for an allowance, once for each share of them. That costs time, and no verdict.
