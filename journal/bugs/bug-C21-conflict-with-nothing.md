# C21: one follower's answer aborted its leader

Fixed. It takes a member, as [C2](bug-C2-stolen-key.md) describes.

**Found by** the reviewer of [C2's ceiling and tickets](bug-C2-stolen-key.md#a-review-of-the-ceiling-the-tickets-and-the-buyers).

**How it showed.** `no_answer_takes_a_term_or_an_index_to_its_end` passed, and printed panics from `openraft`'s heartbeat task. In a test a panic ends one task. In a replica it aborts the process, so by reading a thief could kill each new leader in turn.

**Cause.** A heartbeat names the last entry that its follower is known to have, which may be none. Raft takes it for granted that the answer is then no conflict.

**The fix.** A conflict is refused unless an append in that call has named an entry before it (`raft/network.rs`).

**Test.** Every test in `paused::counters` now fails if any task has panicked. That one does without the fix. It was not run with real processes.

**What it cost.** Nothing.
