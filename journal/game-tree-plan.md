# The game tree: what is left to wire, in six pieces

Read `journal/game-tree.md` first (the branch's copy). Start from the branch `game-tree`, rebased on main.

## Where the branch stands

| State | Crates |
|---|---|
| On the tree, with tests | protocol, game-tree, rules, player, wire, client, judge-state, player-runtime, judge (not its benches) |
| Compile, with minimal edits | server, watcher, gateway |
| Do not compile | evidence (4 errors), archive (17), testing/adversary (28), `judge/benches/capacity`, and all above them: mirror, explorer, upgrade's tests, `tollgate`, sim, load, history-check, lab, fuzz |

So there is no `tollgate` binary on the branch until A and B have made their first commits. **Those two go first, compile-only, within the hour.**
Meanwhile `player-runtime/tests/whole_games.rs` plays whole games on five real replicas. Use the branch as the day's trunk, and merge it to main once.
`RULES_VERSION` and the rules' `FORMAT` are not raised yet (E does it), so never open old data with the branch.

## A. Adversary and simulator (`testing/adversary`, `testing/sim`, `testing/fuzz`)
1. Make the adversary compile. A `Mob` challenger now needs a false run of its own to dissect: `player/tests/games/liar.rs` is one. `PendingMove` has no round; derive it from the interval (`cheat::round_of`). `Trace` needs `start_root`, and `resumes` is `plays_again`.
2. Port `tests/{games,parties,trackers}`. `trackers` and `parties/{order,rate}` hold the old player's promises on order, audiences and absences. **The new tracker has not been run against them.** Expect faults, and fix them in `player` (yours until they pass).
3. New plays: a volunteer that throws or stalls, a challenger that varies its dissections, and seats that report late or falsely (after C).
4. Simulator: watchers get a `Setup::lot` from the seed (it is `None` by default, and then they never volunteer). `stand_by` takes one key and a list of servers. Count a right answer that falls beside a live honest watcher as a violation.
   Redo the planted patches that touch the rules, and plant one for each new rule (`crates/game-tree/planted` has 37). Then 10,000 fresh runs.

## B. Evidence, archive, mirror, explorer (those four crates)
1. Make evidence and archive compile. A history's round is now a `Span` of fingerprints, with `start_root` beside it.
2. "tollgate step proof 2": it needs the graph (or the node's step count), `start_root` and `end_asserted_by`, and is checked by `Span::check_step`. Format 1 must still verify (promise 2).
3. The archive stores assertions, and games by party, side and serial. Migrate old archives. A move that only backs an assertion is no event, so read `Effect::Backed`.
4. Explorer: both sides' moves, volunteers, second games. Keep the JSON's old field names, as `judge/src/api/http.rs` does.

## C. Finality (`rules`: `tick`, `audit/`, `retention`, a new `reports.rs`; `crates/watcher`)
1. `Report`, a `Reporter` for each seat, a `Frontier` and a payment cursor for each model. `game_tree::Frontier` is model-checked and not yet used. Land its protocol and wire types first, since A and D need them.
2. The watcher's reports. `absent-watcher` passes, and one dead seat in 200 delays no payment.
3. Left in the watcher: a replay of an orphan raises `Notice::Audited`, so it counts as an audit and a wrong one is held in the bookmark. A volunteer's lost step does not reach `Soundness`, since `Notice::Dismissed` is for challengers only. Add metrics for volunteering.

## D. Load and the history check (`testing/{load,history-check,blackbox,lab}`, the workloads)
1. **On main, at once:** `load` and `check` count a right answer that falls beside a live honest watcher as a violation. See `orphaned.json` fail.
2. Port to the tree, and restore `durability` and `moves-survive`. A verdict now belongs to (party, side, serial) and never changes.
3. `orphaned.json`, `storm-stalling.json` (p99 of 80 s), every fault and siege workload, and 50,000 challengers at 7B.
4. `judge/benches/capacity` (`TestMarket::reply` makes a game's moves). Measure the random row keys under compaction, and the least credit of 80 KiB under overload.

## E. Upgrade and commands (`crates/{upgrade,tollgate,server}`, `docs`, README, CHANGELOG, `testing/*.md`)
1. Raise `FORMAT` and `RULES_VERSION`, and write the step: open games restart from the top, and old games become dead assertions (journal, "Open games in an upgrade"). The case `upgrade` passes.
2. `buy --challenge`, `duel`, `quote` (with what false volunteers add, and what that costs them), `standby`, and `tests/{market,faults}`.
3. `quote` gives 18.2 hours for 8,000 stalled 7B answers at arity 32, where 17 is asked. At 34 or more it gives 15.8. Raise the default for new clusters.
4. The manual, the fault model, and the test names in `promises.md` and `attacks.md`. Changelog: `Dissected`, `Roots` and the old `Demanded` are gone from the protos, with their numbers reserved; `GameView` and `Dismissed` keep their numbers under new names; `games` now lists volunteers too; the least credit is 81,920.

## F. The rest of the rules (`rules`: `verdict`, `payout`, `claim`, `tree_host`, `paging/`; `crates/game-tree`; `player-runtime`)
1. The forced audit (agree with C on `audit/`), late contradictions, and numbered processes (W53, X19).
2. Bound the pairs: 1,000 false volunteers and 50,000 challengers make 50 million deferred steps. Model-check the cap.
3. A named move in a very large cold dispute may read about 12 rows, where `MOST_ROWS` is 8. Write that test, then fix it. The signpost and dissection keys are now hashed, and that hash is not metered (`rules/tests/work` still passes).
4. A game costs the rules 29 µs where it cost 20, and `scatterers` takes 80 s a test. Neither is profiled.
5. `rules/src` is as long as it was (8,350 lines for 8,390), beside 1,275 in `game-tree`. The issue asks for less. Its import circle also remains.

## Last: an independent attack
Attacks the rules and the argument in `protocol/src/fingerprint.rs`, and checks these changes to tests on the branch.

| Change | Why |
|---|---|
| `a_fresh_challenger_brings_a_stalling_server_no_fresh_allowance` holds only within one contest | The server has a whole allowance in each contest |
| `an_audits_deadline_counts_the_picks…` is removed, and the crowd's test of unclocked work replaced | No work is told before it is clocked |
| `standbys.rs` is rewritten; `relief.rs` is `volunteer_sieges.rs`; `resumptions.rs` is `second_games.rs`; the old standby tracker's four unit tests are removed | Lodging, grace and `Resume` are gone |
| `reference.rs`, `hostile.rs` and `work/maze.rs` are rewritten | They encode the game |
| Pinned numbers: expiries a tick 128 and 86 to 51 and 22; units for a page; metering range 600 to 900; rows for cold pending moves 2 to 3; comparisons 33 to 34; a backup's rounds 5 to 3 | New rows and moves |
| `properties.rs` measures a window from before the step; the audit-after-restart test checks less | **Looser: check these first** |
| A proof after its contest has ended is `Moot` | It could overturn the answer before |
| The runtime's shard tests use the real tracker, with deadlines 60 s off | `GameTracker` is no longer a trait |
| The judge's and client's tests send an empty `Move` where they sent a `Pick`, and 515-byte moves where they sent dissections | The same cost and room for the first; the second found the fault in the least credit |

## Not run on the branch
The 37 mutants (their patches apply; all were caught on main's copy of the tree), `model`'s edited `tests/engine/replay.rs`, the gateway's tests, `scatterers` since the keys were hashed, the layering test, and `duplicates`.
