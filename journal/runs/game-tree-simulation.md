# The game tree under the adversary and the simulator

## The problem

The [tree](../decisions/game-tree.md) was model-checked, and its player had ten tests of its own. Neither had met the old player's 30 tests of order and absence, a slow model, or faults.
The simulator also excused every loss of a server that was away, so it could not have shown that open defence works.

## What the simulator now holds

| Promise | Broken when | Kind of run |
|---|---|---|
| `OpenDefence` | A right answer falls by timeout beside a watcher that has a core to spare, and has been away for at most a sixth of an allowance since the claim | All, and above all `orphans` |
| `Durability` | A game's verdict changes or is gone, or an assertion's parent, pick or dissection changes | All |
| `Soundness` | A lie is final while more than half of the seats are honest and within their allowance | `finality` |
| `Progress` | An undisputed answer is pending a response window after its own, while half of the seats are honest and live | `finality` |
| `Audits` | A challenger has timed out, and the answer has no audit | `finality` |
| `Conservation` | A final answer that is contradicted while its tokens are kept is not refunded, or is refunded twice | `finality` |

`orphans` loses the server for good, beside up to three false volunteers. In a quarter of its runs a replay takes longer than half an allowance.
`finality` sends seated watchers away for one to three challenge windows, beside up to three seats that report never, late or falsely. In both, each process takes a number, which must exceed its predecessor's.

Not simulated: that log time stops waiting for a process that has said it has stopped, and the bound on pairs of challengers and volunteers, which takes more parties than a run has.

## Volunteers had no time to replay

`standby` seed 21 lost a right answer beside an honest standby. That run has no allowance, so the judge never called the server late.
The same cause is worse with a large model: the warning was half an allowance whatever a replay costs, and a volunteer replays before it enrols. The old standby had the server's whole deadline.

| Option | For | Against |
|---|---|---|
| A standby enrols in every contest at once | It survives any absence | A transaction and a listed game for each contest of a healthy server. It does nothing for watchers. Not built |
| Warn `max(half an allowance, half a window)` and one replay ahead | Passed every run | A standby that is away for just its allowance has no time left to enrol. Commit "rules: give volunteers the time of a replay" |
| **Warn half an allowance, half a window and one replay ahead** | A deadline counts the largest move twice, so a server that has its speed is still not called late | A staller makes watchers replay half a window sooner |

A standby may have all of its server's answers to replay, and risks no bond. So it waits a quarter of a window for the replay, and then enrols anyway. If the answer is a lie, that costs the challenger one more deadline.
The first version counted that wait from the feed's last batch. A resting server's feed seldom has one, so the standby enrolled at once, for lies too. A test on real processes showed that, and the simulator did not.

## Faults in the tracker

Five of the 30 old tests failed on the new tracker.

| Fault | Showed as | Now |
|---|---|---|
| A called challenger saw that another had made its move, and did not look further down | 4.6 s to a verdict behind accomplices that throw, where 3 s is the limit | It follows the path as a backup does |
| The same, so it worked nothing out ahead | One request where two were due | |
| With a feed that lags, it never learned that its game had ended | A tracker that stayed busy for ever | Each look for games then doubts them all |
| A backup's proof did not wait for its fellows' challenges | A verdict after 0.7 s that shut one out | One rule says when a move is due |
| A call, or a move on a dead branch, caused a query | Two queries where none was due | A demand waits for the end of its batch, and a move that was not owed is dropped |

By reading: each acknowledgement and each dismissal went through all of a process's games on the answer, which is quadratic in a crowd. Both now touch one party. That is not measured.

## False challengers

A false challenger must now dissect. It needs no false run for that: it states the truth up to a cut of its choice, and random fingerprints after it, and so steers the defender.
An accomplice must not state a true fingerprint just after the lie in the last round, or the cheater would pick the step that it loses.
All six golden games end at the same step as before, with proofs of the same size.

## Planted bugs

25 patches are new or made again for the tree. They were tried in one build, each behind a switch, for at most 150 runs or five minutes. `catch.sh` has not built them one by one.
The simulator caught 20: 10 of the 12 for new rules, and 10 of the 13 old ones. The latest was caught in its 42nd run.

| Not caught | Why | What would catch it |
|---|---|---|
| `second-game-rewrites-the-first` | No run has a second game. A challenger times out only once the window has closed | A kind of run with a window far longer than a deadline. A mob that tried again after 9 s of the 10 never had timed out by then |
| `warning-leaves-out-the-replay` | Probably the slow runs' replays fit in the rest of the warning | Slower replays. An allowance of 400 ms was not enough in 48 runs |
| `restarted-server-forgets`, `restarted-standby-forgets` | Probably watchers now save the answer. A server's timeout is checked only if its answer falls | A check of `Dismissed` for the server's own game, and standby runs with no volunteers |
| `picks-in-the-order-heard` | Not known | |

## Two followers that need a snapshot

`sim --seed 370004281 --runs 1` breaks `Pace`: log time gains under a second in 5,020 ms. No answer or verdict is wrong.
One replica is wiped, two others have been cut off from a leader that keeps 16 KiB of log, and then the wiped one and the fifth cannot send for 4.9 s. This is X41. Seed 380003736 breaks the same check, and is not diagnosed.

A quorum needs snapshots on two followers. One is refused 2.25 s after it arrives, where that usually takes 1.13. Probably a question to a witness was lost, so the second round heard something new, and the silent pair were waited for again.
That code is older than the tree (`state_sync/snapshot_quorum.rs`). Both seeds had one cause: whenever any witness said something new, the silent ones were waited out again, for a second each time.

| Tried | 370004281 | 380003736 |
|---|---|---|
| A refusal stands if a witness has only gone from silent to lacking the entry; and a witness that was silent twice is left out of the next round | Holds | Still breaks |
| The first of those; and a witness that has been waited out twice gets 100 ms for the next second, across snapshots | Holds | Holds |

The first try exposed a race. One follower installed the leader's anchor a moment before the other, took the log, and so became a witness. The other then needed a new snapshot, and waited for the silent replica again.
Asking a lost question twice, which was the first guess, would not have helped there: no question was lost.

## A standby that seemed to play for a lie

10,000 runs from seed 380000000, at `c78a0cbe`, had two violations: 380003736 and this one.

Seed 380007210 is X42. A standby is wiped, comes back, enrols for a wrong answer, and "loses by a step". The lie falls.

**The first guess was wrong.** It was that the standby moved before its replay had ended. But `Vouching::respond` finishes the replay before every move, and the run's counters show no move by the standby.

**The cause.** A server can sign for its standby's game, so that it can take its games up again after a loss. Here the cheater missed a deadline, played its standby's game itself, and lost by a step.
The simulator put every loss of that game down to the standby.

What is real is that an early enrolment gives the cheater a second game. Three changes to the system were considered, and none was built:

| Option | Why not |
|---|---|
| Enrol only after the replay | A standby may have all of its server's answers to replay, and enrolment closes at the deadline. Right answers would fall |
| Let the server sign only once the standby has moved | An honest server that is back could not save an answer whose standby had died after enrolling |
| Let a standby resign | A new transaction in the rules |

None would shorten the worst case. A cheater can name a second key of its own as its standby at any time, and `tollgate quote` already gives that delay.

**So the check was replaced, with a stricter one.** The simulator now records what the standby sends. Any move or proof of an honest standby for a wrong answer breaks `Fairness`, even if it is lost or refused, or the game ends by timeout.
The old check saw only a game that reached its last step. A standby's game is put down to the server only if the answer is wrong and the standby has sent nothing.

`a_standby_that_has_enrolled_for_a_lie_makes_no_move_whether_or_not_the_cheater_plays_on` stages the same events with no seed. The planted bug `standby-plays-for-a-lie` makes it fail, and is caught by the new check.
