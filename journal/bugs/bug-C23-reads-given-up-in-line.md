# C23: purchases gave up in a long line of reads, and none ever ended

**How it showed.** `overload.json` ran with a limit of 720 s on four busy cores. After 216 s it had 22,240 receipts, and it got no more in the next 500 s. Log time went on, and 65,540 purchases never ended.
By its history, the judge was answering 1,000 to 2,000 of the buyer's reads a second when that began. Two other runs had such stalls of 10 to 20 s, and came out of them.

**Found by** the developer who traced [T6](bug-T6-untraced-failures.md#newer-failures), in a run that was meant to rule a hang out.

**Cause.** A client has 1,024 reads under way, and the rest wait in one line. A purchase needs two or more in a row, and took the judge for away after 30 s. `load` then began it again, at the back, with a read for its claim.
Once the line was 15 s long, no purchase could get its second read, and so the line never got shorter. It is [W4](bug-W4-slow-reads.md)'s mechanism in another place.
By reading, a shipped gateway's places keep its line short. `load` has no such limit, nor has any other caller of the buyer.

**Fix.** A purchase keeps its place while the line advances. It gives up only after 30 s in which no read was answered while others waited for their turns (`Client::patiently`).

**Tests.** client `work_that_needs_two_reads_ends_though_the_line_is_longer_than_its_patience` fails without the fix. `work_is_given_up_if_the_line_stands_still_or_there_is_none` holds the other side.
gateway `no_purchase_takes_a_judge_that_is_answering_a_long_line_for_one_that_is_away` has the same for whole purchases. [T6](bug-T6-untraced-failures.md#overload) lists every run.

**Cost.** With over 1,024 reads open, a request waits for as long as they advance, where it got 503 after 30 s. If the judge goes away then, it is told so after 30 to 60 s. Each read changes two or three counters. No format changed.
