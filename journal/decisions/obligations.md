# Not abandoning pending answers

Current.

## The problem

A server restarted with another model said `ready`, and could defend none of its earlier answers. Anyone could then overturn them all by
challenging and waiting. A watcher did the same to its open games. So did a server whose port was taken, since it exited.

## Options

All were *reasoned*.

| Option | Why not |
|---|---|
| Note the model on the server's disk | The disk may be empty, or on another machine |
| Compare with the key's offer | An offer can be withdrawn or expire while its answers are pending |
| Scan the pending answers | There can be millions, of all servers together |
| Load the old model too | Its file may be gone, and two large models may not fit |
| **Count answers and games in the account, by model** | One more counter in each claim, challenge and settlement |

An account has an entry only for the models on which something is open, so one small query answers whatever the backlog.

## What a party does with it

- It refuses to start with one model while its key has anything open on another. The error names that model, the count, and when the last window closes.
- There is no flag to override that. To change model at once, sell the new one under another key.
- A key can have answers on two models, if two processes shared it. Each could then block the other, so `--retire` (for a watcher, `--share 0`)
  is allowed with any model on which something is open.
- A claim left on disk for another model is dropped, since filing it would make an answer that nobody defends.
- A party that is stopped with anything open logs a warning. It still stops, since a short restart costs nothing.

## What is left

The check is made once, at the start. It misses a claim that the last process sent and the judge has yet to apply, and anything that another process
with the same key does later. `deadline_seconds` comes from the judge, so its alert covers those.
