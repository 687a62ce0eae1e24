# Admission

Replaced by [overload](overload.md), but for the moot acts and the idea of the pipeline.

This is the first design. [Overload](overload.md) has replaced all of it but the moot acts and the idea of the pipeline.

Figures are from the benchmark, and on the machine, described in [raft-and-stores](raft-and-stores.md).
Its storm is the worst case: 400,000 challenges, 64,000 dissections and all 3.2 million picks.

## The problem

Under overload nothing may be dropped in silence, no honest party may be kept out until its deadline has
passed, and nobody may stop the clock. And while a storm runs, receipts should stay under 50 ms.

## Fair to whom

The first design was "fair by identity". But until its signature has been checked, a batch's identity is only a
claim: queue by that, and anyone can fill a watcher's four guaranteed places with forgeries. So there are two
stages.

1. **Before the check, by session, with back-pressure.** A stream may have 8 batches waiting for a check and
   16 unanswered, and more of the latter while a shared 8,192 last. Beyond that it is not read. Nothing is
   refused here, so a flood cannot get anyone refused. (Since batches [grew](../runs/storm-second-pass.md#signatures-a-larger-batch), that room is in bytes: 512 KiB, and a shared 128 MiB.)
2. **After it, by identity, with refusals.** Each lane is a round robin over bonded parties; all other keys
   are one party, since keys are free. A party may hold no more of a lane than is still free. That rule, from
   packet switches, needs no quota to be tuned: one greedy party gets half, and a hundred leave a share over.

A move takes a ticket when it is read, before its check, and ticks wait for older tickets. Claims take none:
they have no deadline to miss, and a flood of them would otherwise slow every window.

Each batch runs as a task of its own. Driving it from the stream of acknowledgements is the obvious way, and
would let a party that stops reading hold a ticket, and so the clock, for ever. A test does just that.

## Bytes were the wrong unit

The first pipeline was six entries of 96 KiB. That is 50 ms of picks, or 3 ms of dissections, and a claim
cannot overtake what is already in the log. A batch now weighs its bytes plus 100 for each act, and the pipeline
is four entries of about 2 ms, plus the [quickest round trip seen](#the-pipeline-of-a-new-leader). The last
term is for distant sites, and has not been measured. Only reasoned about: a pipeline that shrinks when latency grows would take a slow fsync for
congestion, and leave the rules idle.

*Measured* receipts during the storm, 230 a second. The runs were not under the same load:

| | Load | p50 | p99 |
|---|---|---|---|
| Pipeline in bytes, shared lock, checkpoints in mid-storm | 20 | 44 ms | 169 ms |
| | 20-90, five runs with various allocator settings | 37-55 ms | 191-393 ms |
| After all three changes | 45, two runs | 37-42 ms | 119-124 ms |
| | 105 | 47 ms | 127 ms |

## Moot acts and twins

Once an answer is overturned, whatever else its 50 challengers send is moot, and a step proof is up to 4 KiB
and a signature of its own. A batch of nothing but moot acts is answered without checking its signature. A
proof waits while another of the same step is under way, and is then usually moot: of 50 sent at once, one
reaches the log. It waits three times at most, so bad proofs cannot hold up a good one.

At first the signature threads asked the rules what was moot, under the rules' lock. With two cores, the one
thread that applies entries then waits for whichever thread was preempted while holding it. That was reasoned,
not measured by itself. Verdicts now go into a fixed table of atomics, which may forget and so send a moot act
to the log, but cannot be wrong.

## A session that is far behind

In `flood.json` 1,500 false challengers share one connection, and keep some 50,000 batches of garbage in it. The leader has a fifth of a core and
answers about 4,000 a second, so each waits over 10 s. The run ended with them queued, and [`answered` failed](../runs/fourth-check.md#flood-and-answered).

**Tried: refuse early.** The session was read without pause into a lobby for each lane. With 8 MiB waiting there, a batch was refused as busy if the name
on it had its two guaranteed ones there already. That needs no signature, and can wrong only the session's owner. It is in the history as
`judge: refuse a far-behind session's batches by the names on them, before their signatures`. *Measured* on eight cores of a busy machine:

| | Garbage's wait, median | Longest | The run |
|---|--:|--:|---|
| Not reading (before, and now) | 0.7 to 7.8 s | 20 to 23 s | |
| Lobby, driven by the stream of acknowledgements | 0.1 s | 17 and 29 s | Passed twice, by luck |
| Lobby, with a task for each batch | 0.9 s | 58 s | Failed |

My guess was that the signature is most of a batch's cost. For one so small it is not: the leader made only about 6,000 refusals a second. And they crowded
out what had been let in, which fell to a few hundred a second. That is receive livelock, and not reading is its usual cure. So the lobby was taken out.

**The check was wrong.** Promise 5 allows delay, and a sender's wait behind its own queue is the queue over the rate, whatever the judge does. `answered` took any batch
that was 10 s old at the end for a dropped one, and passed over any that was younger. Now `load` stops sending at the end, and waits for as long as answers keep
coming. Whatever is left then is 10 s old, so a batch dropped in the last 10 s is caught too, as is one of a surge, which used to pass for disconnected. What it gives up:
a queue at the end may now take 30 s and not 10. No delay in the middle of a run was ever limited. The checker is unchanged. It gave up more than that, and [was tightened](../runs/fifth-check.md#two-checks-that-were-replaced).

**Also tried: a truer weight for claims**, 1,500 an act in place of 100. One pair of `surge.json`, side by side on a very busy machine, took 214 s against 236, and log time
ran at the same 0.65 of real time. That is within the noise, and it would narrow the pipeline for claims, so it was not kept.

## What is left

The rules' thread is the limit: about half of a follower's 5 to 6.5 s of processor time in this storm, most of
it in the trees that hold games and deadlines. The leader spends about 2 s more, on 20,000 signatures and on
its four peers.

A flood of [connections](connections.md) is bounded in memory, but not in the work that it
asks for. They can slow log time, since every session's eight checks are ahead of the next tick, but by the
same token they cannot make anyone late.

## The pipeline of a new leader

[After `surge`](../runs/fourth-check.md#surge-stopped-log-time), a leader counted only the trips of entries proposed with little in flight, timed until they were applied.
Writing its test showed that wrong both ways. A new leader does not tick for half a second, so under load it makes no such trip, and kept four
entries in flight however far away its peers were. And if it did make one, behind slow rules, that one set the pipeline for as long as the load lasted.

*Measured* on the paused clock (`tests/judge/paused/pipeline.rs`), in entries in flight:

| | Wanted | Light entries, until applied | Now |
|---|---|---|---|
| An 80 ms trip, and never idle | About 44 | 4 | As wanted |
| No trip to speak of, and one entry that waited 80 ms for the rules | 4 | 36 | As wanted |

The first remedy was to time every entry, but only until it commits. That passed both. But five replicas on one core are slow to commit too: in two of six
runs of `surge`, log time was still under 9 s after a minute, against none of five before. So what the last entry waited for the rules is now taken off the
trip, beyond the 8 ms of the four spare entries. Rules that have a queue are not waiting for the network.

In four more runs of each, log time after 74 s was 61 to 71 s, against 43 to 65 with light entries; receipts were 56,000 to 105,000, against 73,000 to 206,000.
All these runs were cut short, on a machine with a load of 100 to 280. They show that log time runs, and no more: whether receipts are slower is not settled.

**Seen by reading, and left.** The quickest trip is kept for the whole reign. A leader that began with a quorum nearby, and then loses it, keeps the narrow pipeline
for the distant peers until the next election. That costs throughput and no deadline, since ticks wait for admitted moves. It has not been measured.
