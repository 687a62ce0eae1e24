# T11: the outside check kept a party away for too long, and excused too many second payments

Fixed. Both were faults of [the check](../../testing/blackbox/README.md), and neither of the system.

**Found by** a tester of the promises, who traced a broken run of `chaos` with seed 252484.

## A drain lengthened the other faults

**How it showed.** `watchers-never-lose` broke, since a watcher lost its seat. It had been paused for 37 s against an allowance of 30, where 7 s were meant.

**The cause.** `hold` applied its faults one after another, and only then began to count. The last was a SIGTERM to a server that could not reach a gateway, and so drained for the 30 s that it may.

**The fix.** `hold` waits half a second for a node to end. One that takes longer is kept down on a thread of its own, for the same time from its end. The other faults are lifted when they were meant to be.
The faults, their order, their times and the seed's draws are as they were. To send SIGTERM first would have been simpler, but no node would then drain during another fault.

**Test.** `promise-check/test_hold.py`, which CI runs, fails with the old `hold`.

**Cost.** A node that is slow to end may be down after the other faults, and not during them.

## `pays-once` passed over any gateway with a fault

Promise 46 now covers a gateway that has restarted. But the check passed over every retry with no key whose gateway had any fault, even a cut of another node from all the rest.

It now passes over only what the README admits under [W22](bug-W22-refused-and-charged.md) and [W42](bug-W42-file-gone-at-a-restart.md):

- The gateway has lost its cache, by a wipe or an old disk.
- The client hung up while the gateway was paused, or within half a second before a pause or a kill.
- The client hung up when the response may have been sent, as before.

So a client that never hangs up is excused only by a lost cache. [T7's stale readings](bug-T7-false-alarms-of-the-outside-check.md#what-is-left) can now raise their false alarm beside a cut too.

**Test.** `--doctor` has two more cases, a second payment across a kill and across a SIGTERM. The old check misses both.

## An independent check

A reviewer found three places where this was looser than before, and each is mended as that reviewer said.

- A kill or a pause that began after the retry had been answered excused a second payment. It no longer does.
- The 30 s for the judge to recover began only after a slow drain. They now also run from the end of the other faults.
- No drain was blocked to its end any more. The new scenario `blocked-drain` does that.

Another reviewer found that only the replicas were held to those earlier 30 s. Purchases must now go on within them too, unless every gateway or every honest server is draining.
`blocked-drain` does not assert that its drain was blocked. The record has how long it took.
