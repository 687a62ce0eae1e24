# Audits: the judge's side

Current.

Nobody was paid to check a right answer, a flood hid most lies, and so the window had to be a week. The design for this came with its rules: draws after the claim, seats, a pass
that proves a replay, and finality that waits. This file has what that design left open, and what went wrong. [protocol.md](../../docs/reference/protocol.md#audits) has the rules as they stand.
Nothing here was timed. The options were weighed by argument, and only the chosen ones were built.

## The draw is an entry of its own

The entropy could have gone in every tick. But a tick shares its log entry with claims that are not yet committed, and it would have cost 32 bytes a tick with audits off.
So the leader adds a `Draw`, and only while something waits for one. It names the claims that the leader has applied, and rides in an entry that goes anyway. An ordered audit therefore starts up to a tick after its receipt.
The entropy is a keyed hash of a counter. The key comes from the host, so the simulator stays deterministic.

Claims wait for their draw in a small map in the head, with their cache root. To keep that root in the answer's row would have cost 32 bytes for every answer, for good. Now an answer that is not audited grows by one byte.

Finality is a comparison with log time, and writes nothing. A leader that never drew could thus have let lies become final. Rather than teach every reader of a status about draws, **log time stops** a millisecond
short of closing an undrawn claim's window.

## An audit lives in its answer's dispute

That gave it alarms, chores, paging and snapshots, and the payment cursor already waits for disputes. It is owed on the challenger's clock, so the allowance, the sequence numbers and the door needed no change.

A lost seat may hold any number of audits. Each names the seat's *tenure*, a number that is never used again. To end the tenure voids them all at once, and ticks then have them drawn again a few at a time.

## Who pays for a pass

| Option | Why not |
|---|---|
| New credits | A server and its own auditor would mint them |
| A levy on every claim, into a pool | The pool can be empty when a pass is due, and it is a new place for credits |
| Out of the price, at finality | A pass must be paid even if the answer falls, and an answer may be sold for nothing |
| **The server, out of its collateral** | Chosen. The collateral is one replay larger while audits are on |

At a share of 5% and the default tariff of `7b-shape`, that is 2.4% of a server's takings. The user pays for an ordered audit, from escrow, and only if it is passed.

A forfeited seat bond is about a thousand prices at 7B. To give the server half, as with other bonds, would pay for attacks on auditors. So the server gets what an ordinary lost game would bring it, and nothing for a missed audit. The rest is burned.

## Can an honest auditor be buried or bankrupted?

Its games lock nothing and pay no fees, and a pass is never punished. It loses a bond only by being away past its allowance, and then only one. A flood of audits moves its deadlines out, and pays it for each right answer.
The one limit is the week below. An auditor sees that coming in the work that it owes, and can leave its seat.

## Can an honest server's collateral be held for ever?

Under the plain deadline rule, yes. A seat that declares the floor speed and sits on its audits is given time for all that it owes. If audits come faster than one floor, each deadline is further off than the last, without end.

| Option | Why not |
|---|---|
| Give an audit up after a week, seat or no seat | A week's backlog would be a wall behind which every lie becomes final |
| Draw it again after a week, with no penalty | The staller challenges on the last day instead, and its games have the same endless deadlines, for one bond |
| **No move of a seat's gets more than a week** and its allowance | Chosen |

A seat can still hold its answers for a week for nothing. The operator can put it out, with `operator permit --deny`.

## Rationing

A count alone goes to whoever comes first, and a cheater can come first with 64 keys. Permits alone would make every trial cluster name its watchers. So there are both: `seat_ration` seats are open, and a permit lets a key
sit beyond them or bars it. An open market should set the ration to 0.

## A seat that has already played

A party has one game on an answer. If the drawn seat has one in play, that game stands for the audit. If it has lost one, it could do nothing about a lie, and would forfeit each new seat that it took.
A second game was the obvious cure, but a lost game can still be linked into a spot's queue. So the audit is drawn again a response window later.

**The first version of that was wrong.** It gave the audit up if such a draw came after the wait for a seat was over. So one beaten accomplice could have a lie marked unaudited beside an honest seat.
The simulator found it at seed 235. Chores then went through the seats one by one, and the audit was given up only if every one was beaten.
Since [X9](../bugs/bug-X9-held-for-ever.md), draws offer it to each seat once, and without the pause.

## Work

By the work meter, with 20,000 claims drawn at a share of 90% and up to 4,096 seats (`rules`, test `work`):

| Check | Metered | Most instructions counted, with 2,000 claims |
|---|--:|--:|
| One step of a draw | 31 µs | 38,781 |
| A pass | 24 µs | 13,914 |
| An auditor's challenge | 23 µs | 16,220 |
| Taking or leaving a seat | 23 µs | 18,010 |
| A proof that costs a seat with all those audits | 42 µs | 21,241 |

One seat act first counted 592,022 instructions. Of those, 589,067 were glibc's `_int_malloc`, on the first large allocation after the test's largest dispute. Replicas use jemalloc, so the test now has glibc do that sorting before the act.

## In the simulator

The kind `audits` lays them over a run of another kind: faults, a standby, tight deadlines or a siege. In half of the runs honest watchers check nothing but their audits. Some runs have an absent, lazy or accomplice auditor,
or no honest seat. After the fix above, seeds 0 to 1,499 broke nothing. They had 13,804 answers whose audit was owed, 1,729 further draws, 775 lost seats and 688 unaudited answers.

Seed 106 stopped at a mistake in the new checker, which did not expect an auditor to be paid the reward for an answer that it had not challenged. It now bounds that reward from both sides.

| Planted bug | Caught in run | As a breach of |
|---|--:|---|
| An answer is final with its audit open | 1 | finality |
| An audit's deadline is a bare response window | 9 | fairness |
| A failed ordered audit is charged | 1 | conservation |
| The window shuts the auditor out | 6 | progress |
| A restart forgets the open audits | 1 | verifiability: the mirror disagreed |
| Any pass is taken | 4 | audits |

Of 32 mutants of the audit rules, made by hand, 11 survived the first tests. One of them was in the code that the fix replaced. New tests kill the other ten.

## Left open

See attacks 34 to 37 and *Not covered* in [security.md](../../testing/attacks.md). Above all, a server can tell its auditor the children, and nothing shows whether the leader's entropy was fair.
