# B284: public texts that a mirror missed in a gap were not counted

**Found by** an independent test of the operator's tools. It is what was left of [B59's](bug-B59-mirror-misses-texts-silently.md) silence.

**How it showed.** A mirror came back through a gap after a window and a retention. Its archive had 10 public answers and no text, and `texts_missed` was 0.

**Cause.** A text was counted only when a fetch of it failed. The state had dropped these answers' first roots too, so their texts were never wanted.

**Fix.** The archive counts such a text in the transaction that first records its answer as public, unless it has the tokens. That covers an answer that was sold in the gap, and one that was only published there.

**Cost.** One more read of the archive for each such answer. A new mirror of a public market now counts every text that had expired before it began.

**Test.** archive `a_public_text_that_the_judge_dropped_in_a_gap_is_counted_once_unless_the_archive_has_it`, which failed before.
