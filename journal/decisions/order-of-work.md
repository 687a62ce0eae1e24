# Keeping deadlines without knowing them

Current.

## The problem

A deadline allows for the moves that its party owed when it was set, and for no others. The feed gave a watcher no deadlines, so it guessed one for each pick,
and it worked on any dissection of an answer that it meant to challenge. Two attacks used that. Both are *measured* on a running cluster with `tiny`, a 10 s window, a 30 s allowance
and `tollgate watcher --threads 1 --cache-mib 0`. The machine was heavily loaded, so times are rough.

- **Ties.** Three short lies and then 75 long decoys are dissected in one tick. The guesses tie, and the decoys have the lower numbers.
- **Unaffordable games.** An accomplice challenges 110 long decoys, of which the watcher can afford two. They are dissected, and then a short lie that it has challenged.

| | Before | After |
|---|---|---|
| Ties, 36 to 44 decoys | Timed out on all three lies, which became final | Picks within 1 s, and the allowance is whole; two runs of two |
| Ties, about 70 decoys | Picks after 22 to 33 s | Picks within 12 s, the first look. That run's two batches came in the other order |
| Unaffordable games | Timed out after 52 s, and the lie became final | Pick after 6 s, behind only the games that it had; overturned |

The number of decoys varied because the cheater's own deadlines ran out on some while the watcher checked the rest.

## Options

All reasoned.

| Option | Verdict |
|---|---|
| Each true deadline in the feed | One for each game and round: 400,000 more at the start of a storm, and further events for the clocks that start late |
| Work the deadline out from the formula | A second copy of the rules, which needs the party's whole history |
| Ask for the deadline of whatever has waited | Queries just when the judge and the party are both behind |
| The order of hearing | Acknowledgements, the feed and replies overtake one another, and an opponent can race them |
| **The judge numbers each move as it counts it** | Chosen. The number comes in messages that are sent anyway |

A dissection's event has one number for all the games that wait there. A game that comes later gets its own, in its acknowledgement, which makes that 1 to 4 bytes longer.
Such a game stores it, and a game in memory grew from 32 bytes to 40. A clock that starts late keeps the dissection's number, since every deadline that is set meanwhile counts it.
No event or query was added to the common path. What the storm pays was not measured here.

A server's moves have always come with deadlines, and it still goes by those. They can be out of order, as it has an allowance for each answer.

## Order was not enough

Reading the code for the same fault found these. Each has a test, but none was tried as an attack.

- **A later move in hand.** A transcript is slow to come, or a reply after a restart, and a long replay has been started meanwhile. The worker now gives way between batches. It does so only for a move that was
  counted *before* its own, so it loses no more than the news was late by. Giving way to any sooner deadline would let an opponent have the same replay thrown away again and again.
- **Work ahead of a game.** A follower works out picks before it owes them, which keeps it ready to lead. They have no number, and so come last, until the game arrives.
- **Answers that were settled unheard**, in a gap of the feed or while a reply was on its way. Their moves had the oldest numbers, and would have gone first. Both dockets now drop them.
- **A lost acknowledgement** loses the number. The game is looked up at once.
- **A watcher's checks** ran on threads of their own, beside the moves, so with one core a move had half of it. They now run on the same workers, a batch at a time, and keep at most half of those while moves wait.
- **A server's runs** went on beside its defence, and only new orders waited. They now pause once the defence has been busy for half a second to a second.

`tollgate challenge` plays through the same advocate, and does no other work meanwhile.

In `tollgate sim --kind deadlines`, 61 of 100 runs failed before this and [the change to fees](least-stake.md), and none of 100 after.

## What is left

- A batch cannot be interrupted, and no deadline counted it. It is 96 positions: 8 ms for `tiny` at the floor speed, but 50 s for `7b-shape`. The formula [now counts one](declared-speed.md).
- An advocate that plays for several challengers has one queue. That is right if they have the same games, as in `load`. Otherwise one's long backlog is ahead of another's short deadline.
- A watcher with one thread checks nothing while it has moves to work out. I had wanted games never to stop the checks, but with one core that time belongs to the deadlines.
