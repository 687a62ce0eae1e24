# Followers, and one act for many challenges

Current. The manual calls these co-challengers. Their games are now in [game-tree](game-tree.md).

**The first challenger of an answer leads. The next 511 follow: each locks its own bond, and has no clock until it picks or is called.** All are called at once, when the leader
loses or takes more than a response window and one move's work over a move. A called follower has an ordinary game at the top, and may leave the leader's path at any dissection.
One act challenges up to 256 answers, in two bytes each.

This ended the work for each follower in each round. It did **not** make the storm quick: see [the results](../runs/storm-third-pass.md).

## The problem

A storm's 400,000 challenges were 400,000 acts and 400,000 games of 40 bytes. Each game had a clock. So one that only followed had to pick once in every four seconds, and a cheater who
stalled drew 49 picks for each of the leader's. The challenges alone took the rules' thread [0.3 s](../runs/storm-second-pass.md#what-is-left).

## What a follower owes

A follower must be able to replay and then dissent, on many answers at once, and never be late. All options are reasoned.

| Option | Verdict |
|---|---|
| A deadline from each dissection, by the usual rule | That is a debt to add and to waive for each follower in each round, which is the cost to be removed |
| The same, worked out only when somebody asks, from the follower's load then | Unsafe. Its load shrinks as other answers settle, after it has spent the time on them. And a leader who runs ahead makes it owe several picks at once |
| Fix its time when it enrols: every round of every answer that it has challenged so far | Safe only if it works in the order of enrolling, which its real games' deadlines do not allow for. It also gives a false follower that long in every round |
| Call followers when no game is left in play | A right answer stays open for two whole games, with two allowances. If a follower may also start unbidden, they can start one after another |
| Call them when nobody has moved for a window | A crowd keeps the rest asleep with one move a window |
| **Call them when the leader is slow or has lost** | Chosen |

The first plan was a deadline from each dissection. The chosen rule gives a follower more: it may dissent at any dissection until its own game's deadlines, and those start only at the call.

**Why no honest follower is late.** Until it moves or is called it has no deadline. From then on it has a game like any other, so the [deadline rule](declared-speed.md) and its model check apply unchanged.
The call has one sequence number for the whole crowd. Chores start the clocks, and [other deadlines count that work meanwhile](deadlines.md#clocks-that-start-late), as after a dissection.
What it works out before the call has no number, and comes after all that it owes.

**Why followers cannot play one after another.** They wait for one game only, which gets no allowance and no time for its other debts. An answer has one call, and whoever challenges later has a game at once.

**What an attacker gains.** With a second identity, a right answer stays open longer by a window and a move's work for each round, and by the server's time for one game. With `tiny` and the default
settings that is about 80 s, beside an allowance of 4 h. At 7B and the floor speed it is hours, and still less than one more game. A wrong answer gains nothing, since an honest follower
[steps in](staggered-moves.md) as soon as the leader's pick is not its own. Anyone can turn following off for one answer, by leading badly, at the price of a bond. The judge then works as it did before.

## Money

Nothing changed. A follower locks the bond and the reserve, burns the first fee, may buy the purchase, and has its place in line for the finder's reward. It has the leader's amounts, so that it takes 8 bytes.
A challenger who comes after a change of terms has a game. A follower cannot lose without first becoming a game, so the loss of a bond needed no new rule.

The followers are a list in the dispute's row, and need no pages. That is why there are at most 511.

## The act

It is exactly its single challenges in turn, each a check with its own outcome. So the meter, the history and `tollgate check` needed no new rule. The single challenge stays, for whoever has one answer.

Each answer costs a quarter of a single challenge in the judge's queues. So a flood of refused challenges can read four times as many rows for its fair share, and that is still open. Its guarantee [counts them in full](guarantees-that-fill-a-core.md#the-flood-with-thirty-connections).
Commit 3257bd5 ended an act once a quarter of its answers had been refused, and told the rest to come again. That broke a promise, as `tollgate check` found on separate machines: a watcher that had been kept
out challenged many settled answers and a few open ones, and its only batch was refused as busy. So it went. The cure would be to charge refusals to their sender's credit afterwards.

## The parties

- An honest follower stays still for as long as its feed is fresh. If the feed lags by two fifths of a window, or skips, the follower acts as if it had been called. So it never polls for a call.
- A call can overtake the acknowledgement of the challenge, or the reply from which a restarted watcher learns that it follows. Both orders are kept track of.
- Each challenger sends a backlog of challenges in an order of its own, but for answers whose windows are about to close. Otherwise the quickest watcher leads every game with its own few cores, and the last refund waits for nearly all the challenges.
- A proof waits a moment for the same process's other challenges. Followers took that wait for a dead leader, and sent all their picks. They no longer do.

## What stayed

I had hoped to delete the staggered picks, and `ahead` with them. Somebody must still decide when to step in for a leader who is wrong or dead, and 49 must not do so at once. A called crowd still needs to hold its picks and proofs.

## Tests

rules `a_follower_wins_with_its_own_bond_in_whichever_round_the_leader_throws_the_game` has the leader go silent, throw the game at once, and throw it slowly, in every round. The window has closed, and the follower
moves only when it must, at its deadline. The plain restatement of the rules that the random crowds are held against now has followers too.
