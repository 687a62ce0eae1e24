# One decision on leadership

Current.

## The problem

Six tasks each judged the leader: `pings`, `takeover`, `abdication`, `handover` (twice), `raft::stall` and `raft::patience`.
Each slept on its own period, sent its own questions and acted alone. Three counted sleeps to survive a paused process, each in its own way,
and three surveyed the links. To learn what a leader does when it is both slow and half cut off, one had to read all six.
The simulator ran them, but only checked that log time went on. Raft's own timeouts, or another of the six, could cover for a broken one.

## What was built

`leadership/fitness.rs` has one function, `decide(now, facts, links)`. It returns the probes that it needs, at most one action, and whether to fall silent.
`monitor.rs` calls it every 25 ms, every 10 ms while a ping is unanswered, and whenever an answer comes. Every threshold is as it was.

| Option for the probes | Why not, or why |
|---|---|
| One probe in flight at a time | With two followers down, a survey waits 2 s in every 3. A slow leader or a lost one would wait behind it |
| Answers shared between rules, by age | The rule for a bare quorum must ask its followers first and itself last. Shared answers needed a rule of freshness for each use |
| **Each decision lists every probe that it still wants** | The monitor starts the new ones and drops the rest. A rule reads as straight code with `?`, and nothing is left to cancel |

The first two were rejected on paper, and not built.

Differences from before: the ping's timeout is no longer rounded down to 25 ms; a slow leader asks all four peers at once, and not one after another;
and a snapshot that hangs silences its replica up to 25 ms later.

## Size

It was meant to be smaller, and is not: 768 lines without tests became 1,110. An `async` loop keeps its place in the compiler's state machine for nothing.
A pure decision must name that state (`survey_at`, `search`, `poll`), and needs types for its inputs and outputs. The policy itself is 434 lines in one file.

## In the simulator

The kind `leaders` strikes one fault at a time, and says what must follow: an election within 500 ms, a new leader, or no election.

| Planted bug | Caught in run |
|---|--:|
| `slow-leader-stays` | 2 |
| `idle-checks-excuse-a-slow-leader` | 9 |
| `no-fast-election` | 10 |
| `leader-of-a-bare-quorum-stays` | 3 |
| `leader-gives-way-to-the-equally-slow` | 4 |
| `leader-blames-itself-for-dead-peers` | 1 |

Two rules have no planted bug here. A leader whose rules hang is also slow, so it transfers the lead at 1.5 s, before it would fall silent at 2 s.
The delay after a slow vote is for disks that are steadily slow, and the simulator's are slow at random. A unit test of the decision covers the first, and tests on a paused clock the second.

## The bug that it found

A leader whose rules stalled for 1.7 s at a time kept the lead in an idle market, while log time gained one tick for each stall.
It gives way after six more slow checks than quick ones, and a check that found nothing to apply counted as quick.
After each stall the clock waits half a second before it ticks, so the idle checks cancelled the slow ones. They now count for nothing.

A wrong guess came first. The scenario began with stalls of 1 s and a deadline of 4 s, and failed on its second seed. That was put down to the deadline,
which had not been derived from the thresholds, and both were changed: to 1.7 s and 7 s. Only when that failed too were the replicas' states traced.

## Three more reasons, folded in

Later fixes had added three tasks beside the decision: for [a flush that hangs](hung-flush.md), for [slow flushes](../bugs/bug-B54-slow-disk-keeps-the-lead.md), and for a blocked port. Each had its own period, back-off and choice of heir, and each could hand over while another did. They are now rules of `decide`, and the judge is a few dozen lines shorter.

- A hang is a slow flush whose time so far is 2 s or more. So both ask the peers, and a hung leader no longer picks an heir whose disk hangs too. A peer that has timed too few flushes or pings counts as taking half a second for each, so it relieves a leader that hangs, and not one that is merely slow.
- These two, the blocked port and the bare quorum have one rule for the rest after an offer, which doubles from 4 s to 5 minutes. At first they shared the rest itself. A review found that offers for slow flushes could then keep a hung leader in place for 5 minutes, so each weakness now has its own. The heir is the fit peer that has gone longest without an offer. That replaces a rest of a minute for each peer, so an heir that is unfit in a way that it does not show can be tried four more times in the first minute.
- A leader that is slow to apply entries keeps its own search, since it may offer the lead to several peers within one stall.
