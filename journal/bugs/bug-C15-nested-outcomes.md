# C15: one reply from a leader overflowed a follower's stack

Fixed.

**Found by** the reviewer of [C2's receipts](bug-C2-stolen-key.md#a-review-of-the-receipts-and-the-operators-calls).

**How it showed.** By reading, and then in a test. A follower decodes what the leader made of a forwarded batch. 600 kB of outcomes, each inside the last, aborted the process that decoded them.
So a thief who leads could stop any follower that forwards to it.

**Cause.** `Done::Each` holds the outcomes of a challenge of many, and its derived decoder called itself once for each level.

**The fix.** A part may not have parts of its own. The rules never make one. The follower treats such a reply like any other that does not decode.

**Its neighbours.** A search of the 211 types that derive a decoder found no other that holds itself. Among the 105 protobuf messages only `Outcomes` does, which is what parties get, and `prost` stops at 100 levels.
A mirror makes its own outcomes. `serde_json` and the tokenizer's reader stop at 128 levels, and a schema at 24.

**Test.** protocol `outcomes_do_not_nest`. Without the fix it dies of a stack overflow.

**What it cost.** Nothing. No format changes.

## An independent review

No other way to a deep stack was found, by reading. **But the same reply could take a follower's memory.** It could hold 4 MiB of outcomes whatever had been forwarded, and an outcome of two bytes takes over a hundred in memory (calculated).
A follower now takes no more outcomes than its batch could have, and 256 bytes for each. An act has at most 256 parts. judge `a_leaders_reply_may_hold_no_more_outcomes` fails without that. No format changes.

A second review, by reading, found no honest reply that passes those limits. They allow a single act four outcomes, and an act of many at least one for each part.
