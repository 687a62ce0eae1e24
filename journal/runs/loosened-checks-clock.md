# The simulator's check of pace, restored

`Pace` requires log time to gain a second in every five while three sound replicas can talk. Four commits had excused more and more from it.

| Commit | What it excused | Now |
|---|---|---|
| `93c29cc4` | Any freeze during an obstacle to log time | Nothing, but the share of the time that buyers' slow turns at the leader do not pay for. A replica whose signature checks are stalled is not one of the three |
| `2a7db7ee` | Any freeze while any one replica's rules were stalled | Nothing. That replica is not one of the three |
| `2a7db7ee` | About 50 s of every freeze in a run with a crowd | Only the time in which a key that the leader has turned away in the last 12 s has not been heard anywhere for a second. The 50 s remain as a cap |
| `0b1f9b66` | All the time in which most parties' machines were silent, with no limit | Only while more keys have fallen silent in the last 3 s of log time than are heard, and only for the budget of a minute |
| `8cbb296e` | A minute while most keys had had a connection to a replica that was down or paused | The same rule and budget. A key is no longer silent once a paused replica can read its goodbye, or once any replica has heard it for a second |

## Why two excuses stay

The check from before `0b1f9b66` was wrong. The manual promises that log time waits for parties that are cut off or kept out, and the checks `LogTime` and `Admission` fail a judge that does not. No judge could pass both.
So `checks/waits.rs` states those promises, from the faults in force and the connections that really exist.

It is looser than the last version in two states, both promised. It counts keys where `0b1f9b66` counted machines, among them those on which no party runs.
And it excuses the grace after an outage, for as long as the outage lasted and 3 s at most, but only while some key has yet to return.

## What then failed

With the judge unchanged, 12 of 32 runs of the kind `clock` failed, 31 of 60 of `crowd`, and none of 32 of `leaders`.

| Cause | Fix |
|---|---|
| A leader whose own port or queue was stuck held the clock for as long as that lasted | [It gives way](../bugs/bug-B150-blocked-leader-keeps-the-lead.md) |
| A leader that no follower could call took 4 s to fall silent | The same entry |
| The clock waited for keys that another replica was serving | [N16](../bugs/bug-N16-all-dial-all.md) |
| Goodbyes that were read while nobody led were lost | [X44](../bugs/bug-X44-clock-waits-for-a-crowd-that-left.md) |

[S1](../bugs/bug-S1-freezes-after-stalls.md) and [N17](../bugs/bug-N17-grace-is-not-handed-over.md) were fixed with them.

The new timing also failed `shortened_orders_end_the_bill_and_cost_no_honest_server_its_collateral`, with no promise broken. It requires an event that had come once in its 160 runs, by luck: a server that restarts in mid-stream.
Those runs now also kill the server at that moment, in about one such purchase of 16.

## Three more, after other changes had shifted the runs' timing

| Run | Cause | Fix |
|---|---|---|
| `leaders`, seed 21 | By reading: a stall of the leader's rules ended while it was asking for a faster peer, and its count of slow applies began again at zero | The count is kept |
| Seed 370004281 | Before it sent a second snapshot, the leader asked the witnesses twice, and the second time waited a second for two that had fallen silent | It keeps the first answers, and hurries the second round |
| `crowd`, seed 574 | Keys gave up on a replica that was suspended with its clock, which took them for deaf | [X44](../bugs/bug-X44-clock-waits-for-a-crowd-that-left.md) |

The first guesses for the last two were wrong, as traces then showed. Their changes stay, since each closes a gap: an installed snapshot renews the leader's lease, and the report in a follower's first probe counts towards where parties were last seen.
