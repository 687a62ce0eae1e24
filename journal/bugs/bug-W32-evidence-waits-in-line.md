# W32: a contradiction waited behind other purchases' reads

Fixed.

**Found by** whoever repeated [T6](bug-T6-untraced-failures.md#more-repeats)'s starved runs, by tracing their lies and then by reading.

**How it showed.** In a starved run a buyer [filed 88 contradictions after their windows had closed](bug-T6-untraced-failures.md#more-repeats). That buyer had no limit on its purchases, but a gateway's 1,024 places are enough.
With 1,023 retries under way, a judge that answers 125 reads a second and a window of 28 s, a server streamed one answer and claimed another, and its claim became final.

**The cause.** A contradiction needs four reads in a row: the answer and its tokens, each from two replicas. Each went to the back of the client's line, and then of the replica's line for that owner.
Nor did the places bound that line. A purchase that gives up on the judge frees its place, and goes on looking for a claim.

**The fix** (`client::owed`). The reads of a purchase that holds signed tokens are *owed*, and pass all that wait in the client. They are late after an eighth of the window. Until they are done, other reads are then sent only 16 at a time,
so the line at the replica drains and stays short. While 64 purchases are late, the buyer begins no new one.

**Tests.** gateway `a_contradiction_does_not_wait_behind_the_reads_of_a_full_gateway` and `a_buyer_that_is_behind_with_its_evidence` both failed without the fix. They drive a gateway's buyer against five real replicas, and not its HTTP port.
client `an_owed_read_passes_all` and `late_work_lets_few_other_reads_by` pin the line on a paused clock. The starved workload was not run again.

**What it cost.** Each read takes one more permit. A gateway whose evidence is late sells more slowly, or tells its users that the judge cannot be reached. That takes 7.5 minutes under a window of an hour. No format or protocol changed.

**The limits, by reading.** Reads that have been sent are not called back, so the first owed read can wait behind 1,024. Owed reads take turns among themselves, so if every place has a claim to examine, the judge must answer some 4,096 reads within a window.
A purchase still gives up its reads after 30 s and begins them again, now with no limit. The promise also needs a window that is long enough for [W33](bug-W33-dripped-past-the-window.md)'s half of it and these reads together.

## The neighbours, by reading

A watcher's checks have at most two reads out, so nothing crowds its games' reads. A server's sales have a line of their own in the client and at most 768 small reads out, and decline an order rather than queue.
At a replica those share one owner's line with the defence's reads, each of which can wait behind them once. That delay is bounded, and comes out of the allowance. It was left as it is.

## An independent review

The two gateway tests, and W33's, passed in three runs side by side at loads of 100 to 300, one of them on two cores. By reading, the permits are always taken in one order, and late work that is given up stops counting.
A server that dripped its tokens to a full gateway still got through, until [W33](bug-W33-dripped-past-the-window.md#the-third-design) was fixed.
