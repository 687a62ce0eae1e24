# P15: a replica can vote before it has caught up (open)

**Found by** a review of the design against the promise that a node with an old or empty disk catches up before it votes or answers.

**How it shows.** After a power cut, one replica holds the latest entries and four are behind. They elect it before they have those entries. The review found this safe, since they vote only for a log that reaches their bound.

**Cause.** A replica can catch up only from a leader. Copying the log from the peer that set the bound would need a new call and a new model check. No fix was tried.

**Answering while it refills.** A replica that has its log answers before it has every token, and fetches those that a read needs. It was also reported to be ready then. By reading, it is not: `/readyz` says that it is fetching tokens, and `operator wait` does not pass.

But it called itself whole if the last holder's disk failed a read. That was [B141](bug-B141-a-failed-read-loses-tokens.md), and is fixed.

**What a copy before the vote needs.** `openraft` takes entries and snapshots only under an elected leader's vote. A made-up vote would turn away a real leader of the same term, and an empty disk needs a snapshot with its witnesses as well. That was not built.

**Test,** expected to fail: judge `replicas_that_have_not_caught_up_elect_nobody`.
