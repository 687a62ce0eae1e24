# A review of the checks that changed after `630d404a`

A reader who wrote none of them compared each with its version at that release.

| Check | As strict? | Why |
|---|---|---|
| History check, `money.rs` | Stricter | What is held for refunds is now bounded from both sides. The burn after a late contradiction is a new rule, and is counted exactly |
| History check, `dossier.rs` | Yes | A function was split off |
| Simulator, `finality.rs` | Stricter, but for a new rule | One honest seat now forbids a final lie, where it took a majority. An answer may wait for any one seat, as the rules now promise, but only for an allowance |
| Simulator, `games.rs` | **It was not.** Restored | Any timeout of a challenger's let the judge accept each of its moves twice. That now takes a request for a second game. The rest is stricter, and one new check [was wrong](../bugs/bug-B280-a-standbys-verdict-taken-for-a-loss.md) |
| Simulator, `history.rs` | Stricter | A salvage excuses only the tokens that its survivor lacks |
| Simulator, `survey.rs` | Yes | It only passes the leader to [the check of pace](loosened-checks-clock.md) |
| Black box, `run.py` and `scenarios.py` | Yes | Every request of the older scenarios is still held to a reference run. The new requests with tools have none, since `tollgate run` takes no tools |
| Black box, `private` | **It was not.** Restored | Once anything was published, it passed over every answer with tools, even over its salt. The search now takes a piece of the prompt that no published one shares, and the excuse is gone |
| `testing/bench/streams.py` | In what it requires | 10,000 streams must still be open at once, and all must end whole. They have 24 tokens for 400, which [the servers could not serve](../bugs/bug-N8-ten-thousand-streams.md). So long streams at that number are not shown |
| gateway `last_credits.rs` | Yes | It is new. A test that retried until it saw a 402 is gone, and `a_judge_that_is_near_is_asked_before_every_order` has that case on a paused clock. The remaining wait fails if any run starts |
| gateway `growth.rs` | Yes | Tests were only added |
| `a_watcher_lets_a_lie_whose_server_is_gone_time_out` | In what it is for | It still forbids any defence of the lie, and requires the timeout. It had also forbidden the watcher to challenge that lie, which is right of it, and a matter of timing |
| `quote.rs` | No, with the product | The 30.01 hours hold only once [3.5 for three crashes](loosened-checks-disputes.md#what-a-standby-adds-in-the-test-of-quote) are taken off. That sum is a constant, so any more fails. Only undoing the fix of W13 would restore it |
| The simulator's third lost disk | No, with the product | It waits until a replica is whole, and not only until it serves. [No judge that serves while it refills](loosened-checks-history.md) could pass the old schedule. That is [P15](../bugs/bug-P15-vote-before-catching-up.md) |
| Black box, `long-game` | Yes | An independent test found that it ended before its false challenger's last deadline, which [three crashes](../bugs/bug-W13-two-keys.md#three-crashes) had moved from 307 to 575 s. Its wait for that move is doubled as the rule was, and is still a constant. That leaves 86 s of slack, where there were 114. Its watchdog has the same 240 s more |

**Tests of the two that were restored.** sim `a_move_may_be_accepted_again_only_once_its_challenger_has_asked_for_a_second_game`, and the spoiler "a prompt with tools is public", which the old check missed. `surface` held on seed 501091 with the new one.
