# T9: three tests of the gateway failed or hung on a starved machine

Fixed. In each the test was wrong, and the system right.

**Found by** a tester who ran the suite on [starved cores](../runs/twelfth-check.md#not-traced). Those runs left no detail, so each cause was found by making the failure again.

| Test | The cause | The replacement |
|---|---|---|
| `a_servers_word_for_what_the_judge_said_is_never_taken` | Its third server was a real one, which rightly declines when the judge keeps it waiting for 3 s. The purchase had one round | That server is now a script that sells honestly and never declines. The purchase still has one round |
| `a_contradiction_does_not_wait_behind` | Its model of a replica's line kept reads that had been given up, and ran on the wall clock. So each election added 8 s to a line that a real leader starts empty | It uses the line of W33's tests, in log time, with the same 8 ms a read and the same window |
| `an_order_that_does_not_fit_is_declined_until` | A server declined in the same way, and the test waited for a run for ever | It fails at a decline, unless that is `Busy` and took a second or more. It then orders again, at most 40 times. A decline for want of room takes no wait |

| Test | The fault | Old | New | A bug that the new one still catches |
|---|---|---|---|---|
| The first | The process is stopped for 1.5 s after every 0.03 to 0.4 s | 3 of 16 failed with `Busy` | None did. See below | The buyer believes a server's `Superseded` |
| The second | Five elections once the line is full | 2 of 4 failed | 0 of 4 | No read is owed or a look, as before [W32](bug-W32-evidence-waits-in-line.md) |
| The third | Stopped for 3.2 s after every 0.1 to 0.6 s | 1 of 8 hung | 0 of 8 | The room comes back 20 s after the receipt |

The load was 120 to 290 on 32 cores. The second's two failures were in the runs that had a higher priority, where log time kept its pace. Stops alone did not fail it in 19 runs, nor one shared core in four.
The first also passed 24 runs with longer stops.

**What is left.** One of the 16 runs of the new first test failed with `JudgeAway`: its judge did not answer for 30 s, and the buyer rightly said so. Any test that buys would fail there.
Other tests still buy from a real server in one round, and so need a judge that answers within 3 s. None has been seen to fail.

## An independent check

- The first asserts what it did, but no longer buys from a real server.
- The second is slightly weaker: reads that are given up leave its line, so it would not notice a buyer that floods by sending them again.
- The third would have passed if a decline for want of room were slow. It now asserts that one is not. `a_run_that_outgrows_the_memory` orders again in the same way.

A second reviewer said how to make each as strict as it had been, and that was done.

- The first buys from a real server again, in a second purchase. A decline is excused, there and in the third, only if another client's read took 250 ms meanwhile.
- In the second a read that is given up keeps its place again. Only a new term empties the line.

That client's time to connect counted as a read, which made the excuse too easy on a busy machine. It is now connected beforehand, as a third reviewer asked.
