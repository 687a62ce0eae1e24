# The storm is bound by the leader's processor time, and not by its waiting

**Decision, which stands.** The pipeline stays as it is. No way of keeping the leader's threads busier gained more than runs differ, and some cost receipts their time.
The goal of 0.4 times `81b9cd0`'s verdict p99 is missed.

## The question

[The third pass](storm-third-pass.md) called the leader's two cores the bound. But a later profile showed them only three quarters full, and the rules' thread busy for
0.5 to 0.7 of the time. So the leader might be waiting: for room in its pipeline, for Raft's thread to hand the rules their next entry, or for a core that the control loop has.

All runs are `storm.json` with no backlog, on 32-core virtual AMD EPYC machines with no other work. Variants took turns. Figures are verdict p99 in seconds.

## What a trace of the entries showed

The leader proposed about 350 entries a second, of about 130 KB each. Some 3 MB of batches were waiting for it during the first second, so the parties were ahead of it.
An entry took 3 to 5 ms to commit, and 6 to 8 ms more to be applied.

## What was tried

The first machine's host was contended in two of three turns, which spoiled six runs. They are in brackets.

| `857e098` with this change | Three runs | Receipt p99 in the quiet runs, ms |
|---|---|---|
| (`81b9cd0`, for comparison) | 1.01, 1.10, 0.93 | 31 to 47 |
| Twice as much in flight | 1.51, 1.38, (2.68) | 42 to 60 |
| Three times as much, in entries twice as large | 1.40, 1.32, (2.76) | 45 to 66 |
| That, with more entries in each of the rules' jobs and four times the parties' window | 1.41, (2.11), 1.24 | 55 to 74 |
| No spare time for the control loop | 1.41, (1.80), (1.51) | 65 |
| A lower priority for the rules' thread | 1.53, 1.39, 1.44 | 31 to 61 |
| All of these | 1.30, (2.08), 1.29 | 66 to 73 |

The second machine was quiet. Its last four rows have the first form of [the signed log](../decisions/signed-log.md), and audits with a share of 0.

| | Six runs | Median |
|---|---|--:|
| `857e098` | 1.23 to 1.53 | 1.31 |
| The rules' thread is given one job at a time | 1.34 to 1.58 | 1.42 |
| It has its next job before it ends the last | 1.30 to 1.76 | 1.41 |
| That, with twice as much in flight | 1.19 to 1.49 | 1.41 |
| That, in entries twice as large | 1.15 to 1.54 | 1.38 |

## Wrong guess

That the rules' thread idled between entries while Raft's thread was sending. It does, but then another of the leader's threads has the core.

## What 0.4 would take

The leader spends about 2 processor-seconds on a storm, and a follower 1.5. The goal leaves either of them 0.8. Milliseconds on the leader, on a Xeon:

| The rules | Raft | Parties' connections | The control loop | Signatures | The log's file | Checkpoints |
|--:|--:|--:|--:|--:|--:|--:|
| 580 | 480 | 300 | 250 | 160 | 140 | 110 |

The rules' profile is flat: no function of theirs has a tenth of it. All the columns grow with the 104,000 moves and their 34 MB, so only a game with half as many moves could reach the goal.
These would give one, and none was built:

| Game | Why not |
|---|---|
| Both sides dissect, so that one move is a pick and a dissection | Half the moves, and the same bytes. But a challenger's dissection serves no other challenger, so a mob would cost the server a game each |
| The parties play directly, and show the judge only two signed roots and a proof | A tenth of the moves, if the cheater cooperates. Nothing would make it, so the figure would say nothing about a real one |
| Wider dissections | Four rounds for six, and three times the bytes |
