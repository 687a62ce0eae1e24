# X32: on a busy machine, a server on several threads was ten times slower than on one

Fixed.

**How it showed.** `with_smollm2_every_lie_is_caught` failed twice within the whole suite, at a load of 100 to 200. Its purchase from the cheater got 503 `unserved`.
Alone it passed even on a fifth of two cores, where `tollgate up` gives each party one thread.

**Found by** CI. The two runs left no detail, so the cause was found by making the failure again.

**The cause.** The server was silent for the buyer's whole patience of 10.9 s, and the buyer rightly gave up. Its engine's threads meet at each of some hundreds of steps in a pass.
On a busy machine a meeting *stalls* for milliseconds: the caller waits for a helper that has no core, or gives its own core to another process.
An honest server's sales and replays use the same threads, while its speed is tried on one.

**The fix.** The caller adds up its waits of over 1 ms. Once they make up more than half of a pass, it works alone until it has worked for as long as it has stalled.
That carries over to the next passes. A pass of one position cannot leave its helpers midway, so it stalls to its end.

Seconds for one purchase from a restarted cheater, with a development build. Busy loops shared its eight cores, on a machine with a load of 80 to 230. Each figure is one purchase.

| Busy loops | Threads | Before | Within a pass only | Now |
|--:|--:|--:|--:|--:|
| 16 | 1 | 1.0 | 1.3 | 1.0 |
| 16 | 4 | **503** after 11.1 and 11.1 | 2.7 | 0.8 |
| 16 | 8 | | 3.4 | 3.3 |
| 32 | 1 | 1.8 | 2.0 | 2.1 |
| 32 | 4 | **503** after 12.1 | 7.4 | 2.2 |
| 32 | 8 | | **503** after 11.2 | 2.8 and 3.2 |
| 64 | 1 | | | 3.9 |
| 64 | 8 | | | 4.0 |

**What failed.** The first try counted only the waits at the end of a step, and forgot them with the pass. It did nothing for decoding.

**Test.** model `after_a_pass_has_mostly_stalled` fails without it. The test that showed the bug is unchanged.

**What it cost.** A pass reads the clock and takes a lock once, and a wait that offers its core reads the clock twice. A stall that is most of a pass is followed by as long again on one thread.
On four cores with few other users, 80 alternating runs of smollm2 had medians of 2,376 prompt tokens a second before and 2,308 after, and of 427 and 410 output tokens.
That is 3 and 4% less, among runs that differed by a factor of four or more. An earlier 25 pairs gave 9 and 7% less. The benchmarks were not run again, for want of a quiet machine.
On a busy one, a test of several threads may do part of its work on one.

**The limit.** A machine that is too busy for one thread still loses its buyers.

**A tester's attack.** 129 runs on three models, at 1 to 32 threads, with busy loops and 3,413 pauses, gave the roots and tokens of one thread, and none hung.
By reading, a long pause in mid-wait left the work on one thread for as long again. A stall now counts for a second at most, and `a_long_pause_in_a_wait_does_not_keep_the_helpers_away_for_as_long_again` fails without that.
