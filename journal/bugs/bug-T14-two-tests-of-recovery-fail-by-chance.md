# T14: two tests of the judge's recovery failed by chance (fixed)

Both run on the paused clock, but their runs differ. Each was run many times with a trace of the replicas' states.

## Distant candidates split their votes

**How it showed.** `distant_replicas_recover_from_a_power_cut_and_then_from_the_loss_of_two` failed 2 runs of 60, and 4 of 33 with [shared acknowledgements](../decisions/shared-acks.md). In the one that was traced, three survivors 300 ms apart were all candidates for 20 s, through 30 terms.

**Cause.** With two replicas lost, a candidate needs both other votes. Raft's random timeouts differ by 200 ms at most, so each had stood before a rival's request reached it.

**Fix** (`leadership/fitness.rs`). After a vote, a replica waits for its number times a gap before it campaigns. The gap is three times what the farthest round trip exceeds 200 ms by, and at most 400 ms. So nothing changes for nearer replicas, or for the first election after a leader is lost.

**Result.** 220 runs of 220 passed. judge `after_a_vote_distant_replicas_campaign_by_turns_and_near_ones_at_once` holds the rule. The simulator draws no such distance, so it has no scenario for it.

## A fetch for another claim

**How it showed.** `replicas_that_refill_promptly_hold_the_only_copies_soon_after_they_answer` failed 12 runs of 300. A replica that was whole fetched two payloads while its tokens were read back.

**Cause.** In every failure its log grew by one entry during the reads, and it refilled nothing. So it seems to have been appending the test's last claim, which is not among those that are read back, and to have fetched that payload.

**Fix.** The test waits until all five logs have that claim. 300 runs of 300 then passed.

**Wrong guess.** That a restarted replica called itself whole before it had applied its last entries, as in [P15](bug-P15-vote-before-catching-up.md).
