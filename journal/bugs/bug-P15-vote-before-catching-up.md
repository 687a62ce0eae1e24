# P15: a replica voted before it had caught up

**Found by** a review of the design against the promise that a node with an old or empty disk catches up before it votes or answers.

**How it showed.** After a power cut, one replica holds the latest entries and four are behind. They elected it before they had those entries. The review found this safe, since they voted only for a log that reached their bound.

**Cause.** A replica could catch up only from a leader.

**Fix** (`raft::network::catch_up`). A voter that is behind records its vote as before, but holds the ballot back, and says where its log ends. The candidate sends it the entries or a snapshot, as a leader would, but names no commit. The ballot follows once the voter's disk has the candidate's log. So every ballot that counts would have counted before.

`openraft` takes entries only under an elected leader's vote, so the candidate uses the vote that would elect it. If a rival wins that term, the voter would turn it away for good. It therefore ends the term when it hears from such a leader.

**The model** of recovery now has the promise, the copy of one entry at a time, and the property that no counted vote is early. The old rule breaks that property, and the new one keeps it with the others.

| Rejected | Why |
|---|---|
| Copying from the peer that set the bound, under a made-up vote | That vote would shut out the real leader of its term. Under the old leader's vote, the copy could overwrite what that leader had just sent |
| Copying at the pre-vote | Nothing has been promised then, so two candidates could send their logs at once |

**Cost.** After a power cut with stale disks, the election lasts as long as the copy. Nothing could be committed during that copy before either. A snapshot that is still on its way when the candidate wins is begun again. A voter may name the candidate as its leader meanwhile, and serves no party. On slow disks this fix made [B241](bug-B241-an-election-that-never-ended.md).

**Tests.** judge `replicas_that_have_not_caught_up_elect_nobody` was expected to fail, and passes. `a_vote_that_does_not_wait_for_the_candidates_log_comes_early_after_a_power_cut` is the model's.

## Answering while it refills (open)

A replica that has its log answers before it has every token, and fetches those that a read needs. Its answers are right. `/readyz` says that it is fetching tokens, and `operator wait` does not pass. To answer nothing meanwhile would take its port away for hours at full size, and the judge's only ports after a salvage.

It votes meanwhile too, and its disk counts as lost. So if two more disks are lost just then, the judge waits for a salvage.

Expected to fail: judge `a_replica_answers_nobody_until_it_has_refilled` and `replicas_that_refill_slowly_hold_the_only_copies_as_soon_as_they_answer`.

It once called itself whole if the last holder's disk failed a read. That was [B141](bug-B141-a-failed-read-loses-tokens.md), and is fixed.

### A try that was not kept

[The patch](bug-P15-refill-before-voting.patch) has it, with its model and its tests. The gate got a state between `Behind` and `Open`, in which a replica has its log, takes entries, and neither votes nor answers until it has every token. The membership and the quorum were unchanged. Four things followed from it.

- A bound can come only from whole disks' logs. A refilling replica cannot campaign, so an entry that only it holds would bar every candidate.
- A whole disk cannot wait for its bound to be applied, since after a power cut that takes an election.
- A candidate that sends its log must name what it has applied, or the voter cannot know which tokens to fetch.
- A whole disk must not wait for two silent peers, or one rotten answer would keep out each replica that restarted.

**The recovery model found it unsafe.** `a_salvage_or_a_restore_at_any_moment_keeps_the_longest_log_and_all_that_follows` gave a path of 29 steps. A majority of the disks are emptied, get the log, and are refilling. Too few are whole, so the operator salvages, and the order reaches the source alone. The others then finish their refills without any leader, become whole in the old history, and are a quorum there. In the shipped rule they would have been open already.

Three tests in `paused/catch_up.rs` also failed. By reading, they delay every bulk call to stand for a large snapshot, and so starve the fetches that a vote now awaited. Two tests of real processes timed out at a load of 450, one of them before it had emptied any disk.

**What to try next.** Let a disk that is not whole stay `Behind` until it has applied its bound. A refilling replica can then always finish without a leader, so `need` can count it as whole and refuse the salvage. That was not built.

**What it would cost in availability.** With two replicas refilling, the loss of the leader stops the judge until it returns or a refill ends. A replica that was down for long serves nobody until it has fetched what it missed. After a salvage or a restore, the judge starts only once two more replicas have copied every token.

The simulator's `an_empty_disk_serves_only_once_peers_that_read_slowly_have_refilled_it` was written for the design that was not landed. It shows this bug, and is expected to fail.
