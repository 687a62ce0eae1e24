# Loosened checks of money, moves and proofs

**Found by** an independent review of the project's own records. Each check below had been made weaker while the game tree or late refunds were built.

| Check | It let through | Now | Shown to fail by |
|---|---|---|---|
| `deadlines`, of a history | Any timeout with no overdue demand, once its client's feed had had one gap | A gap excuses a timeout only if it is in the feed of games, ends after the player's last move, and began a response window before the timeout | `a_challengers_timeout_needs_an_overdue_demand_unless_its_feed_had_a_gap` |
| `moves-survive`, of a history and of the promise check, and the simulator's `Durability` | Any fall in a game's moves, down to one, once a volunteer had moved | A read gives the number of the game's newest assertion. It never falls, and is at least that of each acknowledged move. The simulator holds volunteers' own moves to that too | `a_game_against_volunteers_that_is_back_at_an_older_assertion_is_caught`; the spoiler "a move against a volunteer is undone" |
| `money`, of the promise check | Any sum of bonds and burns, once a volunteer had been paid | Both sums are held in such runs too | The spoiler "a volunteer's winnings are burned" |
| Locked stake at the end of a test | A price that is held for a refund, and never released | The rules' tests hold it to the answers whose tokens are kept. A simulated run with a short retention ends only when all is released. The two outside checks bound it from both sides by the retention | `a_price_that_is_held_past_its_retention_is_caught`; the spoiler "a price is held for ever" |
| The archive's `assert_agrees` | Wrong moves in a volunteer's or an earlier game | Every assertion on every game's branch is compared with the rules', and so is its proof | |
| The import's guard of the 4 KiB | No test named `ProofTooLong` | One does, at the limit and one hash past it | `a_shape_whose_steps_could_need_too_long_a_proof_is_refused` |

None of them found a fault in the product.

## An independent review

It found three still too loose, and they were mended. `money` passed a watcher's rewards that had gone to a server. `deadlines` let a gap excuse a timeout whose demand had been heard. The rules' tests trusted a pruning cursor that might be stuck.

These remain: a read over HTTP has no `newest`. `money` does not divide the lost bonds between a server and its volunteers. The outside checks see a price that is never released only in a run that outlasts its retention.

## Where the old check was wrong

- **Moves.** A game's `moves` is the depth of its newest assertion, and a volunteer opens a new branch from the top. So it rightly falls. Making it the greatest depth was considered, but a read's interval and history
  describe the newest assertion, and would no longer have agreed with it. `GameView.newest` costs a few bytes in a read, and nothing in the state.
- **Gaps.** A client that falls off the feed never hears the demands in the gap, so a history cannot show them.
- **The guard.** Since a step opens at most two deep paths, no shape that passes the other limits was found to reach it. The longest proof in a search of 216 large shapes was 3,744 bytes of 3,968.
  So the test takes the deepest such shape, and gives it a vocabulary past the limit.
- **Money.** The record lacks the price of a replay, which seemed to rule the sums out. But that price only passes from a server to its volunteer, so it drops out when the two are counted together.
