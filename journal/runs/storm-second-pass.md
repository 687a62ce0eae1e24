# From 1.65 s to about one

[The first pass](storm-bounds.md) ended with the leader's two cores as the bound, and no one cause. This is the second. Times are verdict
p99 in `storm.json` without its backlog, *measured* on a 32-core AMD EPYC virtual machine, where variants took turns. That machine's host
was sometimes contended, so figures from different tables do not compare. [The benchmarks](benchmarks.md) have the full runs:
with the backlog it is 1.06, 1.11 and 1.21 s on that machine, against 1.60, 1.62 and 1.79 for the baseline.

## Where the leader's time went

Milliseconds of processor time during the storm, by a profile of each thread, on a Xeon:

| Signatures | Raft | The rules | Parties' connections | The log's file |
|--:|--:|--:|--:|--:|
| 1,013 | 1,068 | 1,018 | 656 | 147 |

## Signatures: a larger batch

The storm was some 12,000 batches, since one held 4 KiB. But the promise limits a *check*, which is one move, one challenge, one proof or
one piece of a claim. Nothing needs the signature to be one of those.

| Option | Verdict |
|---|---|
| Check many signatures at once | Accepts other signatures than a single check does ([reasoned](receipt-time.md#capacity)) |
| Sign once for each connection, and let TLS vouch for the rest | The cheapest. But moves would no longer be signed (reasoned) |
| One signature over a Merkle root of several batches of 4 KiB | Keeps every message small. Saves the signatures, and not the tasks and wake-ups, which cost as much (reasoned) |
| **Batches of 32 KiB, and acts of 4** | Chosen. Signatures went from 1,013 ms to about 350, and connections from 656 to about 500 |

**This reads the promise less strictly than before:** checking a signature now hashes up to 32 KiB. That is timed like any check.

An act counts for at least 64 bytes, or a batch would be 3,600 challenges, and that many outcomes in memory. Two batches are guaranteed
where there were four, which leaves the most that one identity can put ahead of a tick about as it was.

A larger limit is not enough: acts come from the workers one by one, and a batch that left at 4 KiB would never grow. So the *n*-th batch
in flight waits for *n* times 4 KiB. An idle lane still waits for nothing.

## The rules: waiting for memory

With signatures cheap, the rules' thread was the bound, and its profile was flat but for two lookups. Annotated, their time was in the first
load from each object. A dispute is 2 KB in seven allocations, there are 8,000, and consecutive acts never touch the same one.

The rules alone, with 100,000 disputes in random order so that nothing is cached. Two runs each, in turns, on a busy Xeon, in nanoseconds:

| | Challenge | Dissection | First pick | Proof |
|---|--:|--:|--:|--:|
| Before | 1,324, 1,423 | 6,740, 6,799 | 5,497, 5,795 | 29,839, 34,417 |
| After | 982, 986 | 1,883, 2,320 | 1,892, 2,143 | 15,786, 17,130 |

- A dissection was a row, written, read once and deleted within a second. The latest twelve now wait in their dispute until a save.
- Lists that nearly always have one item hold it in place.
- A move looks at the newest spot before it walks down from the top.
- A page of games is searched by counting, which asks for all its lines at once.

Two more ideas gained nothing, in four runs each:

| | With | Without |
|---|---|---|
| Touch the next eight acts' disputes ahead, so that the waits overlap | 1.27, 1.32, 1.46, 1.48 s | 1.22, 1.30, 1.30, 1.36 s |
| Huge pages for the replica | 1.12, 1.16, 1.17, 1.43 s, and **two runs with a check of 10 ms** | 1.14, 1.16, 1.21, 1.31 s |

I was sure of the first. It looks each dispute up twice, which may be what it saves; I did not find out.

## Fewer threads

A replica on two cores had two threads for Raft and two for parties. One of each gave 1.14, 1.16, 1.21 and 1.31 s, against 1.22, 1.30, 1.30 and
1.36, and receipts of 32 to 41 ms against 37 to 57. The first pass had found the opposite, when each had twice the work.

## A judge that was waiting

The leader's processor time had fallen by a third, and the storm by less. A line for each entry, with what it held and what was left waiting,
showed why: in the second half **nothing was waiting**. The parties had just been given a limit of 4,096 answers in play, so the storm was two
generations, each as long as its round trips. With room for all it took 1.25 and 1.27 s against 1.55 and 1.61, on a busy Xeon. The limit is now 8,192.
That is only just over this storm's size, and a somewhat larger one would pay for a second generation; without a limit, four million games took 1,180 MiB.

The same lines now show a queue from the first 80 ms until the last 200. A fourth entry in flight gave 0.83 to 0.94 s against 0.83 to 1.05, in six runs
each, for 2 ms on receipts. Five or six put receipts at 42 to 59 ms.

## Moves by way of followers: built, and taken out

This was the first pass's best lead. Four replicas check no signatures, so let them. The clock waits only for what the leader has, so a batch that
stayed at a follower for ten ticks was sent again, to the leader, until the client's window had widened. It is the commit `client: send a flood of
moves by way of followers, for as long as they are quick`.

| | By way of followers | Straight to the leader |
|---|---|---|
| Early on, with twice the threads, on a contended host | 1.36, 1.64, 1.76, 1.81 s | 1.52, 2.06, 2.08, 2.18 s |
| At the end | 0.83, 0.90, 0.91, 0.91, 0.96, 1.05 s | 0.88, 0.93, 0.93, 0.95, 0.99, 1.05 s |

I had argued that the guaranteed rate still held. A [second reader](../bugs/bugs.md) showed that followers which answer just in time hold a party to a quarter
of it, and after the fix it was still only two thirds. Meanwhile cheaper signatures had left 3% to gain, which is less than runs differ. So it went.

## The measure of a check

For a while every checking thread carried a profiling timer, to tell a slow check from a stopped processor. It cost 1.09 to 1.14 s against 0.91 to
1.00. It is [now an option](../decisions/slow-checks.md#the-strobe-became-an-option).

## What is left

Twice the floor is still missed. The leader and its rules' thread are both nearly always busy: 400,000 challenges at 0.7 us are 0.3 s of that thread before any move is
made. About a third of the leader's time goes with the bytes, which it sends four times over.

| Only reasoned about | Why not |
|---|---|
| Let the verdict overtake the other 49 challenges, which are then refused for nothing | The quickest by far, and not the same storm: most of its games would never open |
| Check a proof before the log, and log only its two roots | A quarter of the bytes. But nobody could check a verdict afterwards |
| Have two followers pass entries on to the other two | Halves the leader's sending. `openraft` cannot |
| Shorter roots | The server chooses both sides of a collision, so 128 bits would be 64 |

Arity 10 sends a third fewer bytes, and was slower in all four runs: 1.17 to 1.24 s against 1.09 to 1.14.
