# X44: log time waits a minute for a crowd that has left (open)

**Found by** going through what the journal admits: [a crowd after an outage](crowd-after-outage.md), which has the trace.

**How it shows.** A crowd leaves while the replica that knew it is down. Log time then stands for about a minute.

**Cause.** The judge cannot tell that from a crowd that is cut off, for which it must wait. No new fix was tried.

**Test,** expected to fail: sim `log_time_soon_goes_on_without_a_crowd_that_left_unseen`.
