# Y4: a second publication reported success after the tokens had expired

**Found by** [a review](../runs/last-review.md), by reading.

**How it showed.** A buyer published an answer, and again after its retention. The second was refused as `Repeated`, which a client takes for success, though the judge had nothing left to show.

**Cause.** The rules asked whether the answer was public before they asked whether its tokens were kept.

**Fix.** They ask in the other order, so the refusal is `Pruned`. The answer stays marked as public.

**What it costs.** A retry that crosses the end of the retention is told `Pruned`, though its first copy was taken.

**Test.** rules `an_answer_whose_tokens_have_expired_cannot_be_published`, which had asserted the old refusal.
