# F1: a party that came back made none of its owed moves until it had listed them all

Fixed for moves and audits. The list of late servers is [still in the order of answers](#what-is-left).

**Found by** an independent test of `36a35853`.

## How it showed

1,000 right answers had 100 false challengers each, and the replicas were 150 ms away. The server was killed for 10 s of an allowance of 30, and came back owing 100,000 moves. Over 500 right answers fell. Standbys, volunteers and challengers lost in the same way.

## Cause

The judge listed a party's games by answer, about 400 moves a page. The party read the pages one after another, and used none before the last. So the wait grew with all that it owed, while the first deadline allows only for the moves that were counted before it.

Three more faults lay on the same path. They were found by reading.

- A party whose feed lagged began the whole list again every quarter of a window, even while the last was under way. Each reading held one of the 32 permits that fetches of tokens also needed.
- Up to 4,096 transcripts were asked for at once, in the order in which the moves were heard of. An earlier move that was heard of later waited behind them all.
- A doubt about thousands of games was also read whole before any of it was used.

## The fix

- The rules keep an index of running clocks by account and sequence number (`rules/src/clock/demands.rs`). It is not saved, and is made again when a store is opened.
- The query `owed_moves` gives a page of it, and cuts the rest into parts. The client keeps the eight earliest parts under way. At 150 ms that should list about 10,000 moves a second (calculated), where deadlines count on 500.
- Every list is handed on a page at a time, and is read once at a time (`player-runtime/src/listing.rs`).
- At most eight queries for tokens are under way, each of one page, and each takes the most urgent answers. They wait for no permit.

[The decision](../decisions/reads-in-deadlines.md) has the options.

## Tests

| Test | Shows | Without the fix |
|---|---|---|
| The independent test's script | 1,000 answers, 100,000 moves, killed for 10 s | Passes. It fails on `36a35853` |
| The same with `--cut` | The 1,000 oldest moves of 92,732 were made within 10 s | Passes, but the machine was so busy that the feed had no gap, so it shows little |
| Simulator, `comebacks` 3 | A volunteer comes back to 6,000 moves | Failed: 8,201 ms spent, for 3,920 away |
| Simulator, `comebacks` 0 and 2 | A server, and a standby | They pass either way, since fifteen pages are within the check's two windows |
| player-runtime `the_earliest_of_a_great_many_moves_and_audits` | A challenger and an auditor with 24,000 answers, 300 ms a query | Not run |
| player-runtime `a_list_that_is_wanted_again_and_again` | Lists do not pile up | Not run |
| rules, the random play | The index lists just what the disputes hold, also after a restart | |

The old listing was put back by a switch for those runs. The planted bug `moves-wait-for-the-whole-list` makes the same change, and was only checked to apply. The brief's 400,000 games at 150 ms were not run.

## The challenger's 36 s

The report has a challenger of 24,000 lies that made almost no move for 36 s, where the pages explain half. That was not reproduced. In one run of `36a35853` on a busy machine, only 16,354 lies had been sold and challenged by the time of the kill. The watcher's first moves came 11 s after its return, and no lie stood. The repeated lists and the shared permits would explain a longer wait, but that is a guess.

## What it costs

- Two operations on a B-tree for each move, and about 50 bytes for each that is owed (calculated). Opening a store reads the owing pages of its long disputes.
- After a gap the owed moves are sent twice, since the list of all games is still read, behind them.

## What is left

Calls for volunteers are used a page at a time, but are listed by answer, among all live disputes, 2,048 a page. At 150 ms that is about 7,000 disputes a second. A standby or a volunteer with no seat has half a response window to spare, so at the default it needs over 30,000 live disputes and an absence of its whole allowance to matter. A seat is waited for. `late_servers_are_listed_in_the_order_in_which_they_were_called` is expected to fail. A fix needs a second index and another cursor on the wire, and was not tried.
