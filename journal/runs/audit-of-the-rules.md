# An audit of the rules

Someone who wrote none of them read all of `rules`, and what it relies on in `protocol`, as an attacker who is paid for a wrong
verdict. Paged disputes, the allowance for each answer and the limit of eight rows had had no second reader.

Two things were found. One could make a wrong answer final against an honest watcher. Nothing made or lost a credit, stopped a replica,
or made two replicas differ.

## A watcher's work could be kept off its clock

A deadline covers all the work that its party owes. But "owes" meant "has a clock running for", and a crowd's clocks are started by chores,
some time after the dissection. The feed shows the dissection at once. Our watcher works in the order in which it hears, since the feed
has no deadlines for picks.

So a cheater sells a hundred wrong answers, and a watcher challenges them. Over 128 accomplices queue behind it on all but one. The cheater
dissects those 99, and then the last, in one entry. Each act starts 128 clocks, the latest arrivals' first. The watcher's only running clock is
then the one for the last answer, and it allows for one move. The watcher does 99 others first.

*Measured* against the rules, with a window of 400 ms, no allowance and a watcher at exactly floor speed: it lost the last game by timeout.
It was not tried against a running watcher. By arithmetic, at the default settings on `7b-shape`, about twenty decoys use up the four hours of a
watcher that is at the floor and has nothing cached. The cheater loses each decoy's collateral, so it is an attack for spite, or for an answer that is
worth far more than its price. A watcher that asked for its deadlines and went by them was safe.

| Option | Verdict |
|---|---|
| Start every clock in the dissection's own act | Work without bound in one check |
| Start clocks in the order of the dissections, over all disputes | A pick that comes to a dissected spot would have to queue too. One crowd then holds every clock back |
| Have the watcher ask for the deadline of whatever has waited | More queries just when it is behind, and every other watcher would have to know |
| **Count the work whose clocks are still to be started** | Chosen |

The judge cannot tell cheaply who is in those queues. So it keeps one sum: for each dispute with clocks to start, the longest move that a challenger can have there.
Every challenger's new deadline includes that sum, less its own dispute. The sum is worked out again on opening, so no row changes. It is zero between acts
unless a spot has over 128 challengers, or a dispute over five pages, so no deadline of the storm or the siege moves. The price is that a silent challenger whose clock starts
at such a moment gets that time too. That delays the payment for a right answer. It does not delay the fall of a wrong one, since a server's deadlines are as they were.

## A proof could read nine rows

When every game on an answer is lost and its window is still open, anyone may yet send a proof. That act reads the answer's row as well as the dispute's.
With a signpost and six pages that is nine. *Measured*: 9, with 17 challengers at arity 2. A dispute now counts as large from six pages, not seven.

## A hostile crowd against a plain reference

`tests/rules/reference.rs` says the rules of a dispute again, with no pages, queues, chores or roots. `tests/rules/hostile.rs` sets up to 900
parties on the real rules, at arities 2, 3, 4, 32 and 120. They challenge, scatter, repeat, come late and move out of turn, faster than ticks do the chores.
The terms are amended, and wrong answers are contradicted. The honest watcher and server move only when the next tick would be too late. It checks that:

- every act has the outcome that the reference gives, and every dismissal and settlement has a cause;
- once the chores are done, every open game has a clock running or waits for the server's;
- no right answer is overturned, and the honest watcher loses no game;
- at the end each party has exactly the credits that the reference says, and nothing is locked or owed;
- a second judge, which saves in part, sheds and restarts at random, gives the same outcomes, events and rows, and reads at most eight rows an act.

8,000 seeds passed on the code as it was found, and 8,000 more after the fixes, with overflow checks on. The test suite runs 48.

To see whether that means anything, seven bugs were planted, one at a time. The crowd caught five; one of those, repaying a leader who has lost,
no other test catches. With the sixth, which puts a game in two queues, the tests did not end. The seventh, accepting a late dissection,
**passed every test**: a forfeit nearly always comes first. It now has its own, `a_late_move_is_refused`.

A throwaway build counted what the crowd comes to. In 2,400 seeds: 895,000 picks from within a stirred queue, 829,000 moves and 12 contradictions during
unwinding, 108,000 moves at a stirred dispute past its window, 88,000 late picks and 68 late dissections, 14,000 lost games in queues, 1,380 fees that the reward
did not cover, and 148 answers settled with a queue half told. It never overturned an answer that had no game open.

It found neither bug. Its watcher takes no time to think, and the nine rows need a dispute of exactly six pages with few games. Both came from reading.

With the fixes, 60 simulated runs, `cold-crowd.json` and `flood.json` kept every promise. Those two have the crowds whose deadlines can move.

## What else was tried

"Crowd" means that the test above does it. "Read" means that it was only reasoned about.

| Attack | How | What came of it |
|---|---|---|
| Pick while still in a stirred queue, so that the game gets no clock, or two | Crowd | It keeps its place, and is brought up to date wherever it is by then |
| Lose a game that is in a queue, to break the chain | Crowd | A lost game keeps its link |
| Dissect or pick after the deadline, before the forfeit's chore | Crowd, and `a_late_move_is_refused` | Refused by the clock alone |
| Prove after every game is lost | `a_proof_that_comes_after_every_game_is_lost` | The proof counts while the answer is pending. With nobody left on the path, the reward is burned |
| Have finality pass a challenge, or a queue that is still being told | Crowd | A game counts as open from its challenge, not from its clock |
| Move, or contradict, while a dispute is unwinding | Crowd | Refused as settled |
| Be overturned with a queue half told, or a step upheld and its games not yet dismissed | Crowd | Credits add up. Those games get their bonds back, which is luck and harms nobody honest |
| Amend the terms under open games, so that a fee outgrows its reserve or the reward | Crowd | Each game keeps its wager, and a fee is repaid only as far as the reward goes |
| Make a ruling depend on what is in memory, or on a save that stopped half-way | Crowd | Nothing. An act's budget goes by pages that exist, not pages that are held |
| Overflow the picks, the rounds or the reserve | `the_longest_game_at_any_arity`: nearly 2^32 nodes of 2^32 steps, every arity | Nothing |
| More versions of the terms than a game can count | `an_answer_that_is_challenged_under_more_terms` | The last wager is kept, and nothing is stranded |
| Overflow owed work | Read | It takes 30 million moves of a week each, with a fee burned for each. The sum has since been [widened](../decisions/pinning-the-rules.md#assertions) |
| Mix the pieces of two claims, or hide tokens in a draft | Read | The draft's key has the claimed root, which each piece must open |
| Frame an honest server with another order's excerpt | Read | The id binds the model and the task, and so the output |
| Collide a signpost with a page, or two intervals with each other | Read | The tags differ, and intervals only narrow |
| Claim a wrong length, so that the hand-over lands on the wrong node | Read | The true state after that many nodes is not the claimed one, so some step is wrong |
| Starve one dispute's chores with another's | Read | A dispute with chores left goes to the back of those that are due, once time has moved |

## What is left

- The reference takes the judge's word for the length of a deadline, and checks only that it is at least the response window. `tests/rules/clocks.rs` holds the rest.
- The crowd's server posts the roots of one run with one lie. Roots of no run at all are the `adversary` crate's business.
- The operator may set the fee to zero. Delay is then free, and nothing says so when the terms are amended.
- A challenger can stand at the top of a dispute, do nothing, and share the reward if the answer falls before its deadline. It risks its bond for that.
