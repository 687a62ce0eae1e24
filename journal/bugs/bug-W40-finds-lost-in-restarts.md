# W40: a restarted watcher lost lies that it had found

The outside check's `watchers` scenario broke `wrong-falls` twice: [15 of 781 lies stood](../runs/eleventh-check.md), and then 41 of 803 (seed 420501, load 113).
In the second run the only watcher was awake for about 8 s of those lies' 25 s windows. It never reached 8 of them. It found the other 33, nearly all while the judge was paused, and was killed before the judge was back.
Its next life had 0.7 s before a pause, and their windows closed in that pause. Its last two lives replayed 182 and 248 lies that it knew already.

**Found by** the tester of promises.

## Cause and fix

A *find* is a claim that a watcher's replay has shown wrong, and that it has begun to challenge. A new life treated its finds as answers like any other, so each waited for a worker and a replay.

Now the bookmark lists up to 4,096 finds, each with its number, id and claimed root. The seal covers them, with the cluster, the epoch, the model and the key.
A new life reads those claims from the judge, and challenges each that is the same and still open. That needs no worker, so audits stay first.
With open games it does so right after the tests of the engine and of fitness. With none it first makes the trial of speed, since a key cannot lower its speed once a game is open.

**Why that is safe.** The last life had already queued each of these challenges, and would have sent it with no second replay. They take the usual way, so the judge holds them to the stake, and one that is refused waits for stake.
Their games are replayed for their moves, within the judge's deadlines, like any game that a restart inherits. What is left is to hand on nothing that the last life would have held back:

| Case | What happens | Test, in tollgate |
|---|---|---|
| The judge has another claim under that number | It is checked in its turn | `a_restarted_watcher_challenges_the_very_claims` |
| A find was wrong, and its game is lost | The game counts as inherited, so the sound life goes on challenging ([W17](bug-W17-wrong-machine.md)) | The same |
| A life loses any game, or has a proof refused | It takes all finds out of the file at once | `a_watcher_that_has_lost_a_game_on_a_step_leaves_no_finds`, `forgotten_finds_leave_the_file_at_once` |
| It finds more after that | None is saved until its weights have been hashed, and none ever if it is condemned | The first of those, and `a_machine_is_trusted_again` |
| Its weights have changed, or its engine or device fails the tests at the start | It takes all finds out of the file before it goes on or exits | None |
| Its weights had rotted, and have been imported again since the bookmark was written. A tester showed that this cost eight bonds | It takes all finds out of the file | `a_bookmark_knows_when_the_weights`, for the comparison alone |
| A challenge is refused for want of stake, or is held back since the watcher is too slow | The lie is not a find, and the next life replays it in its turn | `a_lie_that_is_put_back`, for the bookmark's part alone |

## The first design

It saved only the numbers, and replayed each find first, on up to half of the workers and beside the audits. That weakened promise 126, and a life of half a second still got through only 5 to 7 finds.
It refused to challenge with no replay, since a restart is the cure for bad weights. But a life that knows of a fault can withdraw its finds, and one that does not would have staked on them anyway.

A review found three more faults in it. A handful with one find in it was urgent as a whole, so ordinary checks went ahead of audits too. All checks waited for the first read of finds.
Its list also had inherited games, and the finds of a condemned life, which was harmless only because of the replay. Its changes to the worklist and to the workers are removed.

## Runs

**These runs do not show that the scenario holds.** The first two had a debug build, and shared four cores with each other, with tests and with builds. None had a control.

| Seed | Load | Lies that stood | What broke |
|---|---|---|---|
| 420501 | 179 | 0 of 749 | The watcher lost six seats. `money`: more was burned than the check's losses and fees, which is not traced |
| 75834 | 179 | 4 of 741 | The watcher lost games by timeout, and those four lies stood after theirs. `money` broke in the same way |

The starved script paused the watcher for 6 to 16 s before each restart, which used up its allowance of 25 s ([W25](bug-W25-away-past-the-allowance.md)).
The four lies were not saved finds: a life with an empty disk had found and challenged them. Lives took up as many as 68 finds at their start.

A third run of that build had the cores to itself, at a load of 61. With seed 75834, 150 of 917 lies stood, of which 148 were never found.
Release builds then took turns on four cores of their own. Each life was awake for about a second, and then paused for two or three.

| Seed | Load | Lies that stood before the fix | With it |
|---|---|---|---|
| 75834 | 155 to 159 | 206 of 873, of which 48 had been found | 66 of 880, of which 5 had been found |
| 420501 | 71 to 88 | 177 of 890 | 30 of 878, of which 2 had been found |
| 311907 | 98 to 130 | 153 of 861 | 198 of 871 |

The first design still broke on a starved machine. These are all the runs of its two versions. Each had a debug build and four cores, which builds were using too. None had a control.

| Version | Seed | Load | Lies that stood | |
|---|---|---|---|---|
| First | 420501 | 508 | 0 of 775 | |
| First | 75834 | 237 | 21 of 802 | All had been found before a kill. The next life replayed 5 finds, oldest first, and was then paused for 7 s |
| Last | 420501 | 248 | 59 of 843 | All had been found before a kill. The next life replayed 7 finds, oldest first, and was then paused for 4 s |
| Last | 118438 | 360 | 0 of 733 | `money` broke: three users had 23 credits more than it expected, and a cheater 23 less. Those are [repaid passes](bug-W27-two-audits.md): the record holds under the present check |
| Last | 155036 | 296 | 0 of 744 | |

Both of those lives had under half a second between their first line and the pause, and a replay took 15 to 50 ms. Only challenges with no replay could have saved the rest.

## Designs that were not built

- **To challenge before the trial when the key has no game.** It may have come back on a slower machine, and cannot lower its speed once a game is open.

## What has no cure

This argument was too strong. The wait can be bounded by an allowance, and [finality now waits](../decisions/finality.md).

Only a replay tells a lie from a right answer. If a window's answers need more replays than the watchers have processor time for in that window, some answer goes unchecked under every order, and it may be a lie.
The judge could hold the window open only on the watcher's word that it is behind. A watcher that never finishes says the same, and could then keep every server unpaid.
Likewise, a find is lost if no life gets from its start to one read and one act while the judge is in reach. Finds of the last 200 ms before a kill are not saved.
The remedies are more watchers, a longer window, or an audit, which holds its answer open. The expected failure is watcher `a_watcher_with_too_little_processor_time_in_a_window_finds_every_lie`.

## Cost

- A life that computes wrongly, and is killed before it learns of that, costs the bonds of its finds. Before, a restart saved those that the judge had not heard of. An operator who doubts the machine should delete the bookmark.
- The same holds if it is killed between a loss and the next write, or if a power cut or an old copy brings back an earlier bookmark, which is not synced.
- A restart can open many games at once, with no trace at hand for any. Their replays run during the trial of speed, so that life may raise its speed less far.
- A start makes one more query for each 128 finds, before its checks begin. A find that has fallen meanwhile costs a refused challenge.
- The bookmark grows by about 140 bytes for each find. One from before W40 is read as before. One with the first design's finds counts as damaged, as does a new one to an older watcher, and every open answer is then checked again.
