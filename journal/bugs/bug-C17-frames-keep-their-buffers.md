# C17: frames of one byte let strangers take gigabytes of a replica

Fixed. It is [C1](bug-C1-decoded-size.md) by another route, and [C9](bug-C9-lying-upstream.md#a-second-review) had the same fault in a client.

**Found by** the second reviewer of C9's fix, with an attack on a replica.

**How it showed.** Twelve connections with no key filled a `Submit` stream each, with batches that had to wait for their quota. Then they sent frames of one byte on it, each followed by an ignored frame of 16,000.
In a few seconds the replica held 1,800 MiB, where its guide gives it 1 GiB.

**Cause.** A frame that waits in HTTP/2 keeps the whole of the buffer that it was read into. A call that was behind was charged 1 KiB for each frame, so a pair cost 2 KiB and kept 16.

**The fix.** While a call is behind, its connection is also charged for all that it has read since, less what that call has taken (`listener::tables`). A sender whose frames are all for that call pays for no more than its window.

**Test.** listener `a_call_that_is_behind_is_charged_for_the_buffers_that_its_frames_keep` fails without the charge. The same attack now leaves the replica at 381 MiB, and it hangs up on all twelve (one run).

**What it cost.** A sender that is over 2 MiB ahead of its session is charged up to 4 MiB more, and for its other calls meanwhile. No format or protocol changes.

**An independent review.** It held, by reading. An honest sender's charge ends whenever its call has taken all that has come, and a charge evicts nobody until the room is full.
