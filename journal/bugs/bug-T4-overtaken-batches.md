# T4: `answered` could fail a flooder whose batches waited behind its own

**How it showed.** In one run of `four-standbys.json`, `load` gave up on 3,519 of a garbage challenger's batches while the leader was still answering that sender's earlier ones.

**Found by** the first survey's review of the guaranteed rate.

**The cause.** A batch's 10 s began once any later one was answered, even one that was refused before any queue or was in another lane.

**The fix.** Only a later batch of the same lane, with an act that was accepted, overtakes. A batch at the front of its stream has 10 s as before, so one that is dropped is always found.
Any overdue batch now counts, and not only the oldest whose turn has come.

**Tests.** `neither_a_refusal_nor_another_lane_overtakes` failed under the old rule. It also plants a dropped batch, and `a_batch_that_is_overtaken_is_overdue` plants one that is passed over.
The two older tests assert what they did. The run that showed the fault was not repeated.

**What it cost.** With a history, `load` decodes each batch once more to learn its lane.

## An independent review

A batch that is dropped still reaches the front, and is found 10 s later. One that is passed over in its lane is found as before. The rule is more patient with a batch that is passed over only by
batches whose acts are all refused: its 10 s start at the front. A history cannot tell that from the false alarm. This is from reading.
