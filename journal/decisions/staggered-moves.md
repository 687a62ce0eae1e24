# Staggered proofs and picks

Current for proofs. Staggered picks are replaced by [followers](followers.md).

Since [followers](followers.md), most challengers have no deadline to keep, and make no pick while they wait. The rest of this stands.

## The problem

Fifty honest watchers on one wrong answer make the same picks and reach the same step. One proof ends all
their games, and fifty proofs for each of 8,000 answers are up to a gigabyte through the judge's log. The
picks are small, but there are 2.4 million, and each is work for the judge's one rules thread.

The rules share the reward equally among all games *on the way to* the winning step, and repay the fees of
whoever led. So a follower gains nothing by keeping up. It has only to keep its own deadline, and to be
there if the leader fails. Each acknowledgement says how many games are `ahead`, so every watcher can
decide this alone, and the identities in one process do just what separate ones would.

## Options, measured

8,000 wrong `tiny` answers of log-normal lengths, 50 challengers each, traces cached on both sides, and
five replicas in the same process. The machine had about 100 busy threads on 32 cores, so the counts can
be trusted and the times hardly. Every run opened all 400,000 games and overturned all 8,000 answers.

| A follower... | Runs | Picks | Proofs | Verdict p99 |
|---|---|---|---|---|
| moves at once | 1 | 2,347,650 | 350,942 | 14.0 s |
| waits 0.25 to 1 s from when its move falls due | 3 | 1.2 to 1.7 million | 8,000 to 8,012 | 4.3, 4.7, 6.6 s |
| **waits until the game has stood still that long** | 2 | 150,722 and 205,514 | 8,000 | 5.1, 5.3 s |
| the same, under a profiler | 2 | 123,280 and 689,915 | 8,000 | 5.5, 9.9 s |

I expected the second to remove the followers' picks as well as their proofs. It does so only while a game
takes under a second. Once it takes longer, all 49 followers send their picks, which slows the judge, which
lets more of them through. The third waits for as long as the leader makes progress. Its gain in time was
lost in the noise; it was chosen for sending an eighth of the picks, and for degrading later.

## The rule

- A follower steps in when no new move has come up for `min(ahead, 4)` fortieths of the response window.
  The second, third and fourth in line go one after another, so a leader that has died is replaced by one
  watcher and not by 49.
- It does not step in while the server owes the next move, which the feed tells it ([storm-bounds](../runs/storm-bounds.md)).
- Whatever happens, it moves within two fifths of the window. If the game is still moving it makes one pick
  only, which starts a new window. The rest is left for a lost event (a quarter) and for delivery.
- All of this is in log time, as the feed reports it. A judge that pauses does not come back to every
  follower's proofs at once.

## What it gives an attacker

Accomplices can arrive first and then stall or turn away. That holds the verdict up by a tenth of the
window, after which an honest challenger leads. To get it again they must overtake in the next round, so
the most is a tenth a round, where the server's own deadline gives it a whole window a round. In the test,
eight accomplices who lead and then throw or fall silent never delay a verdict past three tenths of a window.

If the leader takes longer than a second to pick, as with a large model, followers cannot tell it from a dead
one, and all of them pick. Proofs stay staggered.
