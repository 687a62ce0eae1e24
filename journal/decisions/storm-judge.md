# The judge's side of the storm, on the game tree

Current.

**Checks are timed only on request, a backup touches only the head of its dispute, and claims and moves pass each other in the pipeline.**
The goal, a third of `4071d756`'s verdict p99, is missed by far. The leader's two cores still bind.

## The trials

All are `storm.json` with no backlog, 3,000 users, and the challenges at 7 s, on a 32-core virtual AMD EPYC. One release build had a switch for each change, and the parties' cheaper moves.
Each figure is one run. Runs of one variant differ by up to 0.16 s, which is as much as most changes gain.

| Clock and control loop | Page reserve | Short way for backups | Wider pipeline, two lanes | Verdict p99, s | Receipt p99, ms | The leader's rules, processor s |
|---|---|---|---|---|---|---|
| On | On | | | 1.79, 1.72 | 39, 43 | 1.32, 1.21 |
| On | | | | 1.63 | 55 | 1.25 |
| On | On | Yes | | 1.68 | 44 | 1.23 |
| On | On | | Yes | 1.88 | 59 | 1.49 |
| On | On | Yes | Yes | 1.82, 1.87 | 60, 82 | 1.28, 1.33 |
| On | | | Yes | 1.80 | 57 | 1.30 |
| On | | Yes | | 1.72 | 52 | 1.27 |
| On | | Yes | Yes | 1.59, 1.75 | 55, 98 | 1.18, 1.17 |

The first column was meant to vary too. But the switch reached only the reserve, which showed when three of those runs failed the rule on the clock's readings. A test now holds the real threads to it.
No run with the reserve failed that rule, so the reserve stays wherever checks are timed.

| The last row, and | Verdict p99, s | Receipt p99, ms | |
|---|---|---|---|
| 24 ms of work in flight, for 8 | 1.70 | 66 | The median receipt goes from 25 ms to 42 |
| That, with entries of 1 MiB and four times the parties' window | 1.54 | 66 | Not kept, for the receipts' sake |
| Four times the parties' window | 1.72 | 55 | |
| Huge pages | 1.84, 1.61 | 61, 61 | 25 MiB more |
| Backups that wait eight times as long | 1.70 | 56 | |
| Arity 32; 16 | 1.68; 1.56 | 41; 56 | 33 and 28 MB of log, for 36 |
| One challenger for each answer | 1.39 | 35 | The most that any design for challenges can gain |

A second trial had the switch mended, and the pipeline as it was kept. Its host was contended in the first two turns.

| Three turns | Verdict p99, s | Receipt p99, ms | The leader's rules and signatures, processor s |
|---|---|---|---|
| As shipped | 1.94, 2.15, 1.73 | 45, 49, 41 | 1.40, 1.40, 1.33 |
| With `--time-checks` | 2.09, 1.94, 1.55 | 49, 64, 42 | 1.93, 1.87, 1.47 |
| Without the short way for backups | 2.22, 1.88, 1.73 | 38, 46, 41 | 1.51, 1.42, 1.36 |
| Without the lanes' own room | 2.00, 1.74, 1.42 | 47, 46, 35 | 1.39, 1.31, 1.11 |

**No change gains verdicts more than runs differ.** The lanes may even cost something, which three such turns cannot settle.
The two contended runs with `--time-checks` failed the rule on the clock's readings, with 16 and 40 slow checks. That was not traced.

## Timing on request

The control loop was a quarter of the rules' thread in a profile, and half of the threads that check a leader's entries. With the clock and the reserve it now needs `tollgate judge --time-checks`.
`load` and the fault tests pass that flag. Without it a replica still meters each check and counts its disk reads, and reads its thread's clock only around a batch, since checkpoints go by that time.

## Backups

A backup was already 8 bytes in its dispute's row. But its challenge fetched the whole dispute, weighed its three lists and looked for deferred work.
The same rule now runs on the dispute's head alone, whenever it can only make a backup. In `rules/benches/storm.rs`, built for tests on a busy machine, that takes 314 ns for 529.

**A set of challenges as one record, with one bond, was not built.** Each answer must still rank its backups, so the visit to it stays. A verdict would update 50 sets in place of 50 accounts,
or else one stalled answer would lock the bonds of 255 others. And with no backups at all the storm still takes 1.39 s.

## The pipeline

Claims and moves each have a quarter of the room to themselves, beyond the common room. The room follows the measured round trip to a quorum, where it stopped at 100 ms.
Both have unit tests. Neither has been timed alone, nor under a flood of claims.

**A room that follows the commits' time under load was built and taken out.** It is in the commit "judge: let claims and moves pass each other in a pipeline that follows the distance", and is the wider pipeline above.
It gained verdicts nothing, and receipts were slower in every pair. The wrong guess was that claims which pass moves would make width free. They pass only before the log, and then wait for the rules like all else.

## Smaller things, not timed alone

A dissection is encoded and decoded in one piece. A page is searched by halving, since counting its items was a tenth of the rules' time when backups moved.

## What still binds

In the storm's 2 s the leader spends about 1.2 s in the rules with their control loop, 0.8 in Raft, 0.5 on signatures, 0.4 on parties' connections and 0.1 on the log's file. A follower spends 2.4 to 3.
With one challenger that is still 2.7 s for 64,000 moves and proofs, so two cores take about 45,000 a second. The goal leaves 1.3 s for everything, and the roofline 0.6.
The rules' profile is flat. The two sides' processes take 7 and 5 processor seconds, which is over 0.5 s of their 22 cores.

The scattered storm had a median of 1.6 s and a p99 of 8.7 s, in 604 MiB. The tenfold storm, the siege and `real-storm.json` were not measured.
