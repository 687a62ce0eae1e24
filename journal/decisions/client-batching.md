# How a client batches

Current.

## The problem

A signature costs the judge some fifty times what a pick does, and a storm is 400,000 challenges and up to three million
picks, so acts must share signatures. But a game is a chain of round trips, and a receipt has 15 ms in all, so nothing
should wait for company.

## What it does

There is no timer. An act that finds its lane idle goes at once. Those that come while it is in flight gather, and go
when it is answered or when they come to 4 KiB for each batch in flight, up to [a batch of 32](../runs/storm-second-pass.md#signatures-a-larger-batch). Batches so grow exactly as the judge slows. Claims do not gather unless the
window is full: a user waits for each, and its order's signature has to be checked anyway.

A party may have 64 batches in flight in each lane, and a client [a megabyte of claims](../runs/fourth-check.md#surge-stopped-log-time) in all. On `Busy` it falls back to the guaranteed two, and widens by one for each batch
that is taken. An act that gets no outcome goes back to the head of its queue, and is not resent as the same bytes:
the caller is asked again whether it still wants it, and the batch fills up with newer acts. That costs a second
signature, and saves sending a storm's picks for answers that were overturned during the failover.

Options that were only reasoned about:

| Option | Why not |
|---|---|
| Linger for a few milliseconds | Adds that to each of a game's rounds when the judge is idle, and is too short when it is busy |
| Several part-filled batches in flight | Fifty watchers with four each, at 2 ms a trip, are 100,000 signatures a second: more than the leader's two cores |
| A future for each act | An allocation and a wake-up each. It is kept for single acts, and built on the bulk path |
| One listener for all of a process's parties | Every act would touch one reference count, from every core |

## Measured

When batches were 4 KiB, in one run of `storm.json`, fifty watchers sent all their challenges, picks and proofs for 400,000 games in 10,097
batches, and the storm's server its 8,000 claims and all its dissections in 14,821. Nothing was refused as busy. On the
wire a pick's outcome is one byte, because the common outcomes are packed numbers and not messages.
