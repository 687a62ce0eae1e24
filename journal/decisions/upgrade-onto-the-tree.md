# Carrying old games onto the tree

Current.

## The problem

A market of `4071d756` can be stopped with games at any point: a dissection demanded, a crowd half called, a reward half paid out, a game that has timed out and been resumed.
[The tree](game-tree.md) has none of those rows. Each debt on a party's clock and each locked credit must come out exactly, or an assertion stops every replica when that game ends, long after the upgrade has said that it worked.

## Options

| | What it needs | Why not |
|---|---|---|
| Keep the old rules until their games end | Both games in the rules and in every player | Two of everything, for good |
| Go on from each game's interval, as the top of a new tree | A kind of assertion that only an upgrade makes | Volunteers start from the top anyway. A whole new game has about as many moves as half an old one. And the root before a node is gone from the rows: only the machine's hash around it was kept, and no fingerprint can be made from that |
| Write the new rows from frozen copies of their types, in one stream | A second copy of paging, of the tree's opening and of the deadline formula | Accounts come before disputes in a backup, and the disputes decide what each account owes |
| **Give each old dispute to the rules** (`Rules::import`) | One pass for the games, through temporary files, and one for the answers | Chosen. The compiler keeps it in step with later changes to the rows |

Only the last was built.

Each old interval becomes a dead assertion. The first plan stopped there, with fingerprints made from the old roots. That loses data: a saved proof needs the whole roots, and 16 bytes cannot give them back.
So each also has a row with its two roots, and a history has them as `roots`.

An old reserve held a fee for every round, which is twice what a new one does. The deposit keeps its size, so nothing is unlocked or locked, and a game that starts again has fees left for it.

## How it is checked

The fixtures of whole markets have one open game each. So `4071d756`'s own test of random transactions was made to save its state, with what its queries said of every game (`crates/upgrade/fixtures/states.patch`).
That gave 1,050 states, and 16 more with crowds of 700 and 40,000, stopped in mid-game and in mid-payout. Each is converted, every game's verdict, fees, roots and proof are compared, and time is run on until nothing may be owed or locked. CI runs 34 of them.

The first state tried found a fault that the markets' fixtures could not. A challenger that had moved, and had paid only one fee, came back as a backup. Its old place then passed for its newest, and its moves were counted twice.

## Old parties

An old watcher's challenge has the same bytes as a new one's, and it would then lose its bond for want of a move. An old server would sell answers that it cannot defend.
A new signing context would stop both, but also every script that only stakes, and the old program would report a bad signature. So a submission states the version of its sender's rules.
Without one, a batch that could lead to a game is refused with a sentence that the old program can print.
