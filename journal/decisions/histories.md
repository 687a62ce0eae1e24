# Histories: only the operator founds, restores or salvages

Current.

## The problem

Three bugs had one root: the replicas decided among themselves when a line of the log began.

- **Five empty directories founded a new judge** with the old id, in silence. An outside trial unmounted all five volumes, restarted the replicas with the same arguments, and got a 404 for an acknowledged claim.
- **[L17](../bugs/bug-L17-epoch-from-one-clock.md).** A restore took its epoch from the hosts' clocks. Three wrong clocks gave a later restore a lower epoch, and old disks then shut the right ones out. Two fixes had lost data.
- **[L30](../bugs/bug-L30-stand-in-unannounced.md).** A directory that was moved aside could pass for whole.

"Is this disk in my history?" was answered in four places: a hash of five disks hidden in a term (`restores`), a lone peer with a higher epoch (`strays`), a term kept since the last restore, and a list of disks that a source excused. Founding was a fifth mechanism, with two steps and a mark of its own.

## The design

One signed order, `HistoryStart`, does all three jobs. It has a random id, the id that it replaces, a first term, the end of the log to go on from, and the five disks that there were.

| | Disks | Goes on from | Who signs it |
|---|---|---|---|
| Founding | Five empty ones | Nothing | The first `operator wait`, or `operator found` |
| Restore | One or more hold a backup | The longest log | `operator wait` |
| Salvage | One or two are whole | The longest log | `operator salvage --accept-loss` |

A disk that the order names is whole in the new history at once, since it has acknowledged nothing there. That one observation removed the marks `Founding` and `Source`, the excused disks, and the task that retired a source.
Its price is two more conditions: a roll call counts only if a whole disk holds the log to go on from, and no candidate with a shorter log gets a vote.

The order travels in every crash vector, so `recovery::fencing` alone compares histories. A vector grew by 150 bytes, to about 900.

## Who may found

| Option | Why not |
|---|---|
| A flag on the replicas, as etcd has | It stays in the unit file, and the next restart on empty volumes founds again |
| A signed order in the cluster file, or beside the key | The same: it lies around |
| A new command in the guide | Every script that followed the old guide would hang at `wait` |
| `wait` founds whenever all five are empty | A rolling restart runs `wait`, so it would be the old bug with one more step |
| **`wait` founds once, from the directory that `init` made** | Chosen |

`init` leaves a file, `unfounded`. The guide tells the operator to copy that directory at once, so the copy has the file too, for ever. It therefore holds the inode and the birth time of `operator.key`, and a copy does not count.
The permission is spent on disk before the order is sent. If the command is killed in between, the same order is sent again, but only while three of the disks that it names have yet to take it. No judge can have served then.

What is left: a snapshot of the operator's whole file system from before the founding, or `operator found` in an old copy, founds a second judge on five empty directories. Its id differs, so the first judge's disks do not mix with it.

## Which history came last

The old journal proves that no rule on the replicas can order two restores, and dismissed a record in the operator's directory because `restore` runs on a replica's host. But the guide's next step, `wait`, runs on the operator's machine.
So `restore` now only fills a disk, and `wait` signs. The epoch is one above the highest in `history.json`, or the middle clock if that is higher.

**The clocks stay, as a second lower limit.** The plan was a random id in their place. But parties and mirrors order epochs by number, and an operator who has lost five disks may well be working from an old copy of its directory. With the record alone, that copy would use an epoch twice. Now both must fail.

| The record | The clocks | Old disks beside the new |
|---|---|---|
| Kept | Any | They stop as soon as they meet one replica of the new history |
| An old copy | Right | They stop once they meet two |
| An old copy | The same second | Neither side takes anything from the other. Whoever lacks a quorum waits, and says why |
| An old copy | Three are behind | One old disk waits. Two stop the right replicas, as before. No disk is erased |

## L30: why disks do not get their numbers from the log

That was the plan, and it cannot work alone. After a power cut with two lost disks there is no leader, and the longest log may be on a disk that is not whole. Such a disk must vote before anything can be committed.
So the announcement stays, and a second model (`recovery::model::stand_ins`) checks it: five replicas, three moves, 101,756 states. It shows both open cases, and a third that nobody had seen.

| The mistake | The fix |
|---|---|
| Another stand-in with no bound counted as one of the three listeners | Only a whole disk, or one with a bound, counts. This was not possible before, since after a salvage the excused disks were blank |
| A stand-in that had restarted was left out of crash vectors | It is sent, unless it is the disk that began the history |
| **New:** a listener was wiped, and its successor joined, before the other two had answered | An answer is dropped once another shows that its process has a successor |

## What the checks caught

The first model now runs the operator's own decision, and searches on after a restore, where it used to stop. It has four more mistakes to catch. Its largest searches (three wipes and two salvages, or a restore, beside a barrier and an election) passed once, in about 8 minutes, and CI runs smaller ones.

- **It found a hole in the first draft.** A blank disk got a bound from a barrier just before a salvage, kept it, and voted for a log shorter than the one that the operator had been told would be kept. Hence the rule for candidates.
- **The first draft needed two peers to stop an old disk.** Three old replicas that reached only one new one then went on as a judge of their own, where the roster used to shut them out. The order now names the history that it replaces, which is proof by itself.
- **A `wait` that was refused took a new epoch at every try,** and ran ahead of the clocks. An order that still fits is now sent again.
- A wrong guess, dropped on paper: that a restored disk needs no mark. Its backup can be ahead of three whole images, and the judge would go on from it in the same epoch.

## What it costs

- A restored judge needs `operator.key` before it serves. The guide's steps are the same.
- A disk that a salvage gave up always stops, where it used to rejoin if nothing contradicted it.
- `undone_entries` stays, since a `vouch` and an old image undo entries within one history. The clients' `epoch` and `rollback_check` stay for the same reason.

## In the simulator

The kinds `vouches` and `salvages` run `recovery::operator`, the code of the commands. In the first an impatient operator vouches for any replica that waits, and nothing may be lost. In the second three to five disks are lost. They come back, or the operator salvages, and a disk that was given up then returns.

**It found a bug within 58 runs: a salvage could crash the replicas that went on.** A follower that lags hears commit indexes far beyond its log, and `openraft` remembers the highest. After a salvage that follower led, and sent the old index with its first heartbeats. The other survivor took index 69 for committed while its log ended at 9, and stopped with "the disk has failed".
The tests had missed it because their survivors were level with the leader, or cut off from it altogether. A false `vouch` could do the same.
The first guess was that the leader itself applied too much, and a test built on that passed without the fix. The old index lasts only until the new leader has flushed its first entry, so the test now gives it a slow disk.

| Fix | |
|---|---|
| Restart Raft when a history begins | A vouch begins none, and a replica cannot restart its Raft alone |
| Overwrite the remembered index with a refused append in a high term | It rests on a side effect, and races the election |
| **Pass Raft a commit index only as far as the append that carries it, and only if that fits the log** (`raft::commit_limit`) | Chosen. It is the rule of the Raft paper |

**A second bug cost only time.** Four replicas needed a snapshot from the one holder, and log time stood still for 5.02 s, past the simulator's limit of 5. One of the four had installed it and could bear witness, while the other three slept out their second before asking again. They now keep asking meanwhile.

After both fixes, 100 runs of each kind broke no promise. Five planted bugs were each caught:

| Planted bug | Caught in run | By |
|---|--:|---|
| `vouch-for-an-empty-disk` | 7 | A read that goes back in time |
| `empty-disks-need-no-salvage` | 1 | Log time that stands still |
| `wait-founds-again` | 11 | A read that goes back in time |
| `given-up-disk-rejoins` | 1 | The disk serves |
| `commit-beyond-the-log` | 12 | A read that goes back in time |

The simulator also showed a cost of a true vouch. A mirror that is down through two vouches, while the log is purged, cannot tell them from a restore, and stops. The simulator then starts a new one, as the guide says: 2 times in 64 runs.
