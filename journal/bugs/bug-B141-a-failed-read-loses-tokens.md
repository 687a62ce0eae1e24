# B141: a read that failed once could lose tokens for good

**Found by** an independent test of the judge, by reading. Three tests then showed it.

**Cause.** A read that met `EIO` gave zeros, and the store took that for damage or for an empty slot.

| What followed | Now |
|---|---|
| A record stayed damaged until a restart | Each read tries again, and success clears the mark |
| A collection deleted the segment with that record. If the index failed, it deleted every live record there | A segment stays while any read fails in its collection |
| A claim that was applied again emptied its slot | The slot stays |
| The last holder told its peers that it lacked the tokens. They called themselves whole and ready, and readers got a page without the answer | The call fails. They stay unready, and the read is refused for now |
| A start forgot the recent payloads that it could not read | The start fails, and writes nothing |

**Rejected.** Stopping the replica at any `EIO`. One bad sector would then cost a whole disk.

**Cost.** If the only copy stays unreadable, the replicas that lack it are unready until its retention ends. A backup fails meanwhile, and so does a page of transcripts with that answer.

**Tests.** segments `reads_that_fail_for_a_while_lose_nothing_to_a_collection` and `reads_that_fail_while_a_claim_is_applied_again_do_not_unbind_its_payload`; judge `a_last_holder_whose_reads_fail_for_a_while_is_not_taken_to_lack_the_tokens`. Each failed without the fix.

**The first fix only tried a start's reads three times.** An independent test then failed them all through one start of a real replica, and acknowledged tokens were gone for good. Hence the last row. Its cost is that a lasting bad sector among the recent payloads keeps that replica from starting, as one in its log does.
segments `a_start_that_cannot_read_the_recent_payloads_does_not_forget_them` failed without it.
