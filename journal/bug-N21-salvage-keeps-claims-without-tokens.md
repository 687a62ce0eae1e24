# N21: a salvage can keep claims whose tokens are gone (open)

**Found by** going through what the journal admits: [payloads' durability](payload-durability.md).

**How it shows.** Four disks are lost while the fifth is refilling. After the salvage an answer is pending, and no replica has its tokens.

**Cause.** A snapshot brings rows and no payloads. No copy of those tokens is left, so they cannot be saved. But the loss is only counted in `payloads_lost`, and the rules go on with an answer that nobody can check. `salvage` now says so before it is given `--accept-loss`, which is no fix.

**Considered, and not built.** An act by which the operator voids such answers. The rules cannot check that tokens are gone, so it would let the operator take any pending payment from an honest server. It also needs a fourth way for an answer to end, in every reader of verdicts.

**Test,** expected to fail: judge `a_salvage_from_a_disk_that_was_refilling_leaves_no_answer_pending_without_its_tokens`.
