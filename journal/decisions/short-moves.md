# The parties do not bind the storm

Current.

**The parties' moves became a little cheaper, and the storm no quicker.** They leave a third of their cores idle in it, and most of them in the tenfold storm. The leader's two cores are the bound of both.
Kept: short moves wait for a worker that is awake, a challenger stops at the first false root, and fewer copies on the way to a root.

## The question

[The third pass](../runs/storm-third-pass.md) found that the parties spend 14 to 16 processor-seconds on games that need 4.6, and took them to be a second bound. The tenfold storm was thought to wait for traces that had been shed.

All below is *measured* on a 32-core virtual AMD EPYC with AVX2 and no other work. The storms are `storm.json` with no backlog, and `perf record` ran on all processes where busy cores are given. That slows a storm by about a tenth.

Busy cores, in each twelfth of the storm. The parties share 22:

| | | | | | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before: watchers | 3.7 | 6.3 | 6.2 | 5.3 | 5.7 | 6.1 | 7.9 | 8.3 | 8.3 | 5.5 | 2.7 | 1.0 |
| Server | 1.9 | 5.3 | 5.4 | 3.8 | 3.6 | 5.2 | 6.4 | 5.5 | 4.8 | 1.8 | 0.8 | 0.2 |
| Leader, of 2 | 1.3 | 1.7 | 1.7 | 1.6 | 1.7 | 1.8 | 1.8 | 1.7 | 1.6 | 1.7 | 1.3 | 1.2 |
| Tenfold, after: watchers | 4.8 | 4.5 | 3.5 | 4.6 | 3.5 | 3.0 | 5.4 | 4.5 | 6.1 | 3.9 | 5.8 | 3.8 |
| Server | 2.3 | 2.9 | 2.4 | 2.8 | 2.1 | 1.9 | 3.3 | 2.8 | 4.7 | 2.2 | 4.1 | 2.3 |
| Leader, of 2 | 1.4 | 1.7 | 1.7 | 1.6 | 1.7 | 1.6 | 1.7 | 1.6 | 1.7 | 1.8 | 1.6 | 1.6 |

Moves come in bursts, so a move can wait for a worker although cores are idle on average. With the replicas on 14 cores the third pass still measured 1.24 s. So another bound lies close behind the leader's, and whether that is its rules' thread or the parties is not known.

**The tenfold storm** took 16.9 s, in one run. Its server replayed nothing, and its watchers about as many runs as were sold, so shed traces are not the cause. Its log was 428 MiB, ten times the storm's, so neither are large needless moves.
The leader spent 28 processor-seconds. At that cost two full cores need 14 s, and the goal of 3.5 s needs a quarter of that cost.

## What changed

- **Short moves.** A move is short if its trace is whole and even a replay at floor speed would take under 1/256 of the response window. Up to eight moves may wait for each worker that is on a short one, before another is woken. A worker hands over up to eight short moves together.
  The order of moves is as it was. A finished move is held for at most 3% of the window at floor speed (*reasoned*), and a party that is behind its declared speed wakes every worker. A large model has no short moves.
- **A challenger compares sixteen roots of steps at a time,** and stops at the first false one. Its machine stays at the start of those sixteen. That should save a third of its steps in the VM (*reasoned*).
- **It keeps the machine at the node that it picks,** and so does not go through the position a second time.
- **Copies.** A history hashes its leaves as they come, and allocates nothing for each level. Scratch is written straight into the VM's memory, which grows by an eighth where it doubled. The tree over rows is shared, where it was cloned.

## Results

Four seeds, in turns. Processor time is that of the whole run, selling and checking included.

| | Verdict p99, s | Server, CPU s | Watchers, CPU s |
|---|---|---|---|
| Before | 1.35, 1.24, 1.40, 1.46 | 65.8, 63.5, 64.8, 64.2 | 32.1, 30.5, 31.4, 30.4 |
| After | 1.34, 1.20, 1.33, 1.30 | 62.4, 64.1, 61.8, 62.9 | 29.4, 30.1, 30.1, 29.2 |

A fifth seed ran under the profiler, and went the other way: 1.42 s before and 1.52 after. Within its storm the two sides spent 13.8 s before and 13.1 after, of which the kernel had 2.9 and 2.5.
So the gain is about a twentieth of the parties' time, and none is shown in the verdicts. I had expected a fifth.

What is left is flat. Of the server's 5.1 s, the interpreter and the native kernels have 1.0, the system's kernel 1.0, BLAKE3 0.7, and copying and comparing 0.4.

## Reasoned about, and not built

- **Working ahead.** A challenger knows the next cuts as soon as it has picked, and could have its roots ready. That would nearly halve a lone game on a large model. It saves no work, so it cannot help a storm that waits for the judge.
- **Several jobs under one lock.** A job that a worker has taken and not begun cannot give way to a more urgent one.
- **Fewer workers in a burst.** The time left in the kernel may be workers that sleep on the scheduler's lock. Letting 32 or 128 moves wait for each would show it, and was not measured.
- **One piece of advice for all followers of an answer.** They are a fiftieth of the watchers' profile, and a shipped watcher has one key.
