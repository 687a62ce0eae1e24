# The fourth check

Done by someone who wrote none of the system, but for the fix below. Everything was run at `8bbf667`, with its history checked, and
again after that fix. All figures are *measured*, on shared virtual machines (AMD EPYC), one run each. No limit, check, workload or seed was changed.

- **Nothing acknowledged was lost, and the judge never ruled wrongly.** [docs/machines.md](machines.md) has the faults on separate machines.
- `surge` [all but stopped log time](#surge-stopped-log-time), and missed its limit. That is fixed.
- Still failing: [`surge-faults`](#watchers-that-are-outrun), [`flood`](#flood-and-answered) in some runs, and [the 1 ms](#the-1-ms) in many. In [the fifth check](fifth-check.md) only the last was left.
- The simulator had no violation in 10,000 runs from seed 741,000,000, nor after the fix in 10,000 from 743,000,000.

## The workloads

Each had a machine of eight cores to itself, for replicas and parties together. `overload`, `flood` and `surge` had `--judge-cores 1`. The figures are
`slowest_check_us`, and then `longest_reading_us`. *Profiled* is `TOLLGATE_JUDGE_PROFILE_CHECKS=true`; [the third check](third-check.md#the-measure-of-promise-6)
says how strict each measure is. **The first column's machines were new, and the second's had been used**, which matters for the 1 ms.

| Workload | At `8bbf667` | Failed | After the fix | Failed |
|---|---|---|---|---|
| `storm-faults` | 496; 6,127 | `check-readings` | 482; 3,631 | |
| Profiled | 3,126; 5,129 | `check-time` | 599; 1,996 | |
| `siege` | 444; 8,238 | `check-readings` | 396; 1,038 | |
| Profiled | 3,284; 6,148 | `check-time` | 710; 6,592 | |
| `flood` | 232; 4,611 | `answered` | 272; 272 | |
| Profiled | 500; 4,303 | `answered` | 469; 469 | `answered` |
| `surge` | 488; 4,764 | Its limit, `check-readings` | 471; 558 | |
| Profiled | 2,602; 4,812 | Its limit, `check-time` | 575; 575 | |
| `overload` | 299; 5,745 | | 470; 470 | |
| `long-storm` | 394; 5,397 | `check-readings` | 426; 509 | |
| `accomplices` | 221; 221 | | 296; 296 | |
| `last-moment` | 219; 219 | | 246; 246 | |
| `long-answers` | 365; 6,294 | | 291; 291 | |
| `amnesia` | 4,400; 4,461 | Both of those | 279; 279 | |
| `every-fault` | 393; 393 | | 450; 450 | |
| `every-play` | 197; 197 | | 412; 1,330 | |
| `two-faced` | 329; 862 | | 391; 3,402 | |
| `smoke` | 4,185; 4,220 | Both of those | 277; 277 | |
| `peak-faults`, new | 454; 7,076 | `check-readings` | 396; 605 | |
| `surge-faults`, new | 445; 5,679 | `wrong-falls`, `check-readings` | 491; 7,587 | `wrong-falls` |
| `cold-crowd`, new | 5,707; 5,742 | Both of those | 242; 5,415 | |
| Profiled, at arity 2 | 3,582; 6,266 | `check-time` | 647; 744 | |

*Both of those* is `check-time` and `check-readings`. So 7 of 22 passed, and then 20. By the first test of the 1 ms, which took every reading as
it came, 5 would have passed, and then 13.

Some faults now strike when no game is open: the pause and the second loss in `storm-faults`, all but the first in `long-answers`, and about half of those
in `every-fault`. `peak-faults` is for that. Each of its six struck with 120,000 to 290,000 games open.

## `surge` stopped log time

After 350 s of the run, log time was at 13 s, and at 10 s when profiled. Neither run ended within its 400 s, and ordinary receipts took minutes. The
profiled one also reported 14 forfeits, and 13 wrong answers as final. Those came after the limit: the parties had been stopped, and log time ran on
while the driver read back. The history has no timeout before then. `answered` and `refunds` failed too, with batches still waiting at the end.

The build from before the work on speed, run once here, missed the limit as well, at 1,000 claims a second. But its log time ran, and no ordinary receipt took over 3 s.

The five replicas share one core, so the leader [looks slow and hands over](../decisions/stuck-replicas.md#five-slow-disks). Three things made that costly:

1. **Clients send everything again to a new leader, and the old copies cannot be called back.** A stream holds 6 MiB, so nearly the whole surge was in
   flight, and the judge worked through it about three times. A client now has at most 1 MiB of claims in flight. Dropping what is still in
   the client's own queue was my first idea; the history showed that little is.
2. **A new leader assumed a round trip of 100 ms until it saw a quicker one**, which under load it never does. That is 52 more entries in
   flight, and a tick waits behind them. It now assumes none, and counts only trips made with little in flight.
3. **A session had eight batches at the signatures, whatever their size.** Since batches grew to 32 KiB, that is hundreds of claims for
   the surge, and eight for servers that send one at a time. Claims now count by their bytes. Moves and challenges are as they were.

| `surge`, and profiled | Ended after, s | Longest ordinary receipt, s | Peak MiB |
|---|---|---|---|
| `8bbf667` | Never; never | Never; never | 522; 538 |
| With the first | 258; 206 | 196; 138 | 383; 380 |
| And the second | 182; 261 | 161; 199 | 376; 394 |
| **And the third** | **142; 160** | **10.6; 3.1** | 369; 371 |

These runs do not show that the second helps. It had no test, and [was wrong](../decisions/admission.md#the-pipeline-of-a-new-leader). It was kept because the log showed 40 to 50 entries between ticks under new leaders.
With the first two alone, `overload` passed, `storm-faults` failed only `check-readings` (415; 7,134), and 5,000 simulated runs had no violation.

What it costs, on separate machines: one client filed two million claims in 63 and 84 s, against 55 and 79. From 80 ms away it filed 50,000 in 10 s,
against 5 or 6. Eight clients, in the judge's own benchmark, got 27,000 a second against 22,900; that is one pair, and the output of another was lost.

Still open: a claim weighs far less than it costs to apply, so in a surge an entry is well over its 2 ms (reasoned). Log time runs at a third to a half, and a
starved leader still hands over now and then. A follower that pulses and answers nothing could hold a client's whole megabyte until it is given up on (reasoned).

## Watchers that are outrun

`surge-faults` puts 600,000 claims, six faults and 15 s windows together. **60 of its 360 wrong answers became final, and 13 after the fix.** No challenge was
refused or late: in every case looked at, none had been sent. The watchers replay every answer in order, at about 10,000 a second here, got through 422,000 and 542,000
of 602,000, and logged "windows have closed unchecked".

That is the README's "someone has to be watching", and the workload asks more of eight cores than they have. But note what it shows: **the judge takes claims faster than
a watcher can check them**, and a cheater can bury wrong answers under right ones. Only a long window, or watchers that share the work, answers that.

The workload is kept as it was, and fails. Variants were run to confirm the cause; they replace nothing. With the shortest prompts, none fell through at `8bbf667` and 72 with the
first two changes, again unchallenged. With a 60 s window, after the fix, all 360 were overturned. All three failed `check-readings`.

The watcher was changed afterwards: see [watching.md](../decisions/watching.md).

## `flood` and `answered`

*Since then [the check was found wrong, and replaced](../decisions/admission.md#a-session-that-is-far-behind).*

The false challengers keep some 50,000 batches of garbage in flight on one session, and go on after their games have ended. The replicas' shared core is
saturated, and the leader answers about 4,200 a second, so each waits up to 13 s. The run ends with them queued, and the checker allows 10 s.

So it is delay, and of the garbage's own session. In a copy that ran for 83 s, every batch was answered but those of the last 12 s, and it failed likewise. No honest party's batch was among
the violations listed. **It is not cured**: to answer sooner, a replica would have to refuse batches before it knows whose they are. The run that passed was luck.

## Pruning looks like a rollback

Tokens are kept for an hour after their window, and `operator init` has no flag for it, so no run of real processes had ever pruned. With `retention_ms`
edited to 5 s, `load` reported "50000 answers of the backlog are gone" in all eight runs. It looks for the backlog by its tokens. The answers were there: the
10,000 that it reads by id were found, and the judge's count was exactly the backlog plus the receipts.

The check has since been replaced (`crates/load/src/driver/census`), and `operator init` and `load` have `--retention`.

| An answer of the backlog | Before | Now |
|---|---|---|
| Has a transcript, under its id | Kept | Kept |
| Has one under another id | Lost | Lost |
| Has none, and is within its retention | Lost | Lost |
| Has none, is past its retention, and is missing or has any other receipt | Lost | Lost |
| Has none, is past its retention, and has the receipt that it was given | Lost | **Kept** |

Tests plant each of those losses in the replies of the real rules. "Past" is by log time just after the page was read, so tokens that go
early by less than one query's time are excused. Reading every answer by its number would be simpler, but slow, and blind to tokens that go
early. Trusting the judge's count for the pruned ones would miss a changed one.

The first version read through the driver's recorded client. With a backlog of 300,000, `refunds` then counted each pruned answer twice, once by its
read and once in `unread_price`. The test's backlog of 200 had hidden that; it is now one more than the history has lines for.

*Measured* on a busy machine, that read-back took 8 s in one run and 39 in another. Its patience is still 600 s, which a pruned backlog of many millions may exceed.

## The 1 ms

Most long readings on the eight-core machines were of 4 to 6 ms, even in `smoke`. There a C loop timed one store to each page of 2 GiB of fresh memory: **12 of 524,288 were billed over 1 ms, 4.1 ms on
average**. On a second pass the longest was 52 us. The host presumably finds memory for a machine as it is first touched. That fits the sizes, and the second column,
where the machines' memory had been used; no single reading was traced to it. So the fix should get no credit for that column.

It also shows a flaw in the default measure. In `smoke` and `amnesia` three replicas read 4 ms at the same moment, so it counted. Replicas on one machine do not stall independently.

A rehearsal on separate machines, on a build from just before `8bbf667`, failed too: 2,962 us, profiled, 1.5 s after the replica had started. **The 1 ms has now been met by
every large workload once, in both measures, and missed about as often.** The test of work remains the better evidence. The readings were
[later traced to page faults](../decisions/slow-checks.md#a-reserve-of-touched-pages), and most are gone.
