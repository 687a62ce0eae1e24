# The archive and the explorer on the game tree

Current.

## The problem

The archive kept one game for each challenger, as a list of picks, and derived each round's ends from the server's dissections. On the [tree](game-tree.md) both sides dissect, a party may have several games,
and a challenger may be on several branches at once. Archives and step proofs that `4071d756` wrote must still open, whole. A seller also could not see its open disputes or what it had earned.

## Where the archive learns of a move

| Option | Why not, or why |
|---|---|
| Events alone | `Asserted` has no poster and no ends, and a move that only backs an assertion is no event. Deriving the ends repeats a rule, and fails across a gap |
| The query `GameHistory` | It has no assertion numbers, so a game that is copied in mid-play cannot be joined to its later moves. It has no volunteers, and only a party's latest game |
| **Three methods of `Rules`, which are not on the wire** | Chosen. Events and outcomes say which assertions and games have changed, and `rules/src/query/tree.rs` gives the rows. A copy after a gap now has the dissections of open disputes too |

The first two were rejected by reading, and not built. A game stores only its newest assertion, and its page is the path from there up to the challenge. So a crowd that backs one path costs one row each, where it cost one for each pick.
The price is that a follower's own times are not kept: the page shows when each move was first made. Every proven step of the answer is linked from each of its games, since a game can be lost on a branch that is not its newest.

## Earlier games stay in their own tables

An old round has whole roots, and its step lies between roots of the machine. The tree's first and last steps of a node lie between fingerprints of memory. To convert old rounds to assertions would cut the server's signed roots to 16 bytes, and their proofs would not check.
So `picks` and `intervals` are copied unchanged, and the explorer draws both kinds as the same rounds. A game that the upgrade starts again shows both. A timeout that was resumed becomes a lost game of its own, as in the judge.

No entry tells that the upgrade has restarted a game. The conversion therefore marks every pending answer for copying, even if the mirror has missed no entry. It also checks each old page and row, or it would give damage right checksums.

The test is a market of `4071d756` with a real resumption, and every reply of that release's explorer (`crates/upgrade/fixtures/make_pages.py`). The new explorer must give each field again.

Format 2 of a step proof first held the span as one Borsh value. That dropped the fields `agreed` and `disputed`, which the test of tampered files edits, and so might a user's script. They are back, as fingerprints.

## A seller's page

Sums over a server's answers would scan millions of rows for the largest. Counters in the judge's accounts would start from 0 at the upgrade, and change a stored format. Two SQL triggers keep the sums instead, and the conversion fills them as it copies.

Whose turn it is could be kept from `Demanded`, but nothing tells that a move was waived. So each flush reads one owed move for each dispute that has changed: the server's if it owes any. It looks at 16 at most, however large the crowd.

## What it costs

One run of the explorer's benchmark on 200,000 answers, in the test profile on a busy machine: a storm of 400,000 challenges and 59,168 moves is written in 2.7 s, and 2,300 sales a second take a fifth of a core.
The largest seller's disputes take 2.1 ms and its earnings 1.7 (medians). No page's median is over 5 ms, or 41 ms with nothing cached.
The benchmark makes its state up, so it leaves out the reads from the rules. The triggers' own share is not measured.

## What went wrong

- The first version read each dissection from the state, as a row that must be there. The rules drop those when an answer is paid out, which can be in the entry of its last move. They now come from the event, and a copy does without.
- The first turn could be a move against an opponent that was already out, with too early a deadline. The comparison with `PendingMoves` after every entry found it. Such a move is now passed over, and a dispute with deferred work is read again.
- The conversion first checked old rows against the *new* list of columns. The upgrade's tests found it.

A game that a challenger has lost used to be green. It shows only that one step was right, or that the challenger left, so it is now grey.
