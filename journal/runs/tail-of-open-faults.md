# The 70 s of `open-faults` are the deadlines of a cheater that never moves

**Current.** The goal, a p99 within 5 s of the last fault's end, is missed, and no change to the parties could meet it. A backup that waited to be called is fixed.

## The trace

Two runs with `--history` at arity 250, on a quiet 32-core machine. Times are seconds from the start. The challenges fall due at 25, and the last fault ends at 40.

| Wrong answers that were challenged | Count | Fell at, p99 | |
|---|--:|--:|---|
| The server plays promptly | About 1,970 | 45.6, 43.0 | By a step |
| It scatters | About 2,040 | 46.4, 43.9 | By a step |
| It sends garbage | About 1,910 | 96.9, 92.5 | By a timeout |

Every garbage answer that was sampled fell in the second of log time in which its first deadline passed. That deadline allows a 5 s window, a 15 s allowance, and some 10 ms for each move counted before it. Each of the two servers was challenged on 4,000 answers at once, so the last deadline is 63 s after its demand.

The judge cannot tell such a server from one that is cut off. Even the first deadline, with no backlog, is 20 s of log time after its demand, and log time stands nearly still during the faults. So the earliest timeout came 14 s after the last fault.

| Option | Why not |
|---|---|
| Bring a deadline forward when the moves before it have been made | A server that restarts needs those replays again. See [reference-schedule](../decisions/reference-schedule.md) |
| Count garbage as a forfeit | A cheater would then be silent instead |

## The games that are played

In the second run 95% had ended when the last fault did, and the last at 44.3. In the first, the p99 was 6.4 s after the last fault.

Two of the slowest were followed move by move. In both a false challenger led, had strayed with its first pick, and then stood still. The honest backups, whose process had been killed at 29, made their first move 5.5 s later, which is when the judge calls them. They should step in within about a second.

A watcher that challenges only after its restart is told that it is a backup, and nothing more. If the dispute was made public before, the feed has told its assertions already, so the backup had no first dissection to reply to. `a_watcher_that_starts_after_a_stalled_dispute_was_told_to_all_does_not_wait_to_be_called` shows that.

| Option | |
|---|---|
| **Ask the judge once, if the answer is older than the watcher's feed** | Chosen. A feed that began before the claim brings the dissection, at the latest when the dispute is made public |
| Ask whenever a backup wakes and has heard nothing | Most backups hear nothing of a young dispute, by design. A storm that lasted over a second would cause 400,000 reads, and then needless moves |

With the fix, one smaller run on a crowded machine had the same faults, 600 answers and no server that sends garbage. Its last lie fell at 38.4 s, before the last fault had ended. That size was not run without the fix, and the full size has not been run with it.
