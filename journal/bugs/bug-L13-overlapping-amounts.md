# L13: of two `issue --add`, `stake` or `unstake` at once, one was confirmed and lost

**Fixed.**

**Found by** a tester of the operator's tools, and independently by the tester of promises.

**How it showed.** Ten pairs of `operator issue KEY --add N` ran with no fault. All twenty exited with 0, for 17,000 credits, and 10,000 to 14,200 were issued. `stake N` and `unstake N` did the same.

**Cause.** Each command read a running total, and sent that plus its amount. The judge takes any higher total, and the client took `Repeated` for success. So the larger amount absorbed the smaller.

**The fix.** A new act, `Raise`, names the total that it starts from, the total that it leads to, and a random id. It is taken only while the total stands at its start.
An account remembers the last 64 raises of each of its three totals. So the judge can tell a copy (`Repeated`) from a loser (`Overtaken`), even with equal amounts. A loser reads the total again, and makes a new act.
The older acts are as they were, and `--total`, servers and watchers still use them.

A command fails, and says that the credits may have moved, in three cases:

- The judge does not answer for 15 s.
- The judge says `Forgotten`: 64 later raises came before this copy, or a restore took the total back.
- The act was sent twice, and one copy was refused for lack of credits. The other may arrive when they are there.

**Neighbours.**

- A command whose credits had moved, and whose report then timed out, said only that the judge did not answer. It now says not to repeat it.
- `verify --challenge` put the stake back as it was before the game, which undid a `stake` or an `unstake` made meanwhile. It now leaves those alone.
- Amendments, permits, offers, speeds, seats and standbys name the version after the one that they read, and read again after `Repeated`. They were left as they were, which [was wrong](bug-L24-amended-twice.md) for amendments and permits.
- A server's and a watcher's first stake aim at a level. With a raise beside them, the result is that of one order or the other.

**Tests.** `overlapping_commands_each_issue_stake_or_unstake_their_whole_amount` runs real commands. The rules have `raises.rs` and a third `bedlam`. The client has
`of_two_equal_raises_just_one_is_confirmed_though_two_leaders_die_under_them` and `a_raise_is_called_refused_only_if_no_copy_of_it_can_take_effect`.

**What it cost.** `rules::FORMAT` went from 33 to 34, so older data directories are refused. An account's row has one more byte, and at most 3 KiB more after 192 raises.
Commands that overlap on one total take turns, at a query and an act for each turn lost.

**What would not do** (reasoned). A lock covers one machine. A start without an id cannot tell a lost acknowledgement from an equal amount.
An id with a bare amount needs no turns, but a copy that was held up would land on top of the `--total` that repairs an unknown outcome.

## A tester's attack

Totals were right after 5,064 overlapping commands and some 1,200 raises sent by hand, through 60 kills and pauses, replays and restores (three runs). Partitions were not tried.

**The fix broke `verify --challenge`, and that is mended.** Two such commands on one key each took the other's taking back for the user's, and so both unstaked both games' winnings. In 12 of 12 pairs a stake of 100,000 fell, to as little as 92,640.
After any other unstaking a command now takes back no more than it put in, unless the stake is still above where it began. So its winnings may stay staked. `two_games_on_one_key_never_take_back_more` shows it.

A second tester found that the mend still took up to 1,080 of the key's own stake, if a command began while a game was open. Such a command no longer takes that game's bond or repaid fees for its own.
So one that is run again after a kill leaves the bond and some winnings staked, for `tollgate unstake`.

`issue --add`, `stake` and `unstake` also fail against a judge of an earlier release, which cannot read the new act.

A third tester found that `issue --add` did not say that it had issued, if only the printing of its report failed, as on a full disk. It does now. `an_issue_whose_report_cannot_be_written_says_that_it_has_issued` fails without that.
