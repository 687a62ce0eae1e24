# The 70 s of `open-faults` are the deadlines of a cheater that never moves

**Current.** Nothing was changed for it. The goal, a p99 within 5 s of the last fault's end, is missed, and no change to the parties could meet it.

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
| Bring a deadline forward when the moves before it have been made | A server that restarts needs those replays again. See [reference-schedule](reference-schedule.md) |
| Count garbage as a forfeit | A cheater would then be silent instead |

## The games that are played

In the second run 95% had ended when the last fault did, and the last at 44.3. In the first, the p99 was 6.4 s after the last fault.

Two of the slowest were followed move by move. In both a false challenger led, had strayed with its first pick, and then stood still. The honest backups, whose process had been killed at 29, made their first move 5.5 s later, which is when the judge calls them. They should step in within about a second.
**Why they did not is not traced.** By reading, there is one way. A watcher that challenges only after its restart is told that it is a backup, and nothing more. If the dispute was made public before, the feed has told its assertions already, so `steer_backups` finds no first dissection and returns. It should then ask the judge about that answer, once. It has not been tried on a build from before [backups waited](parties-in-a-storm.md).
