# X34: log time stood still for over five seconds after a run of faults

Fixed. It cost time, and no verdict. There were two causes.

**Found by** the simulator, in 2 of 3,500 fresh runs from seed 880,000,000, at `3b418d1e`. Both seeds fail at `fb4f6504` too.

## A witness that only the leader can reach

At seed 880000153 a new leader needed two followers that were behind its log. It could reach another holder of the state, and they could not.
So it offered rows for that holder to bear out. They refused those, and then took [its anchor](bug-L4-journal-rot.md#the-only-holder). Each try waited out the silent holder twice, for a second each time.

| | Before, s | Now, s |
|---|--:|--:|
| The last cut changes | 13.32 | 13.32 |
| The first snapshot arrives | 13.90 | 13.90 |
| It is refused | 15.93 | 15.03 |
| The anchor arrives | 16.26 | 15.39 |
| It is installed | 18.30 | 16.39 |
| Log time has gained a second | Not by 18.34 | 17.86 |

**The fix.** The two tries now share the two waits.

- Rows that are not an anchor's cannot go in without a witness. So their second round lasts 100 ms, which is enough to see that no log is growing. If anything has changed, the receiver goes on asking in full.
- What it heard then counts as the first round for a snapshot that arrives within a second.
- After such a refusal the leader does not wait out its own silent peers, since it will offer the anchor whatever they say.

**The check is as strict as before.** An anchor still goes in only after two full rounds that heard the same, a second or more apart, and the last begins after its rows have arrived.
The round that is carried over says only who was silent and where the other logs ended, which holds for any entry. Nothing that a sender says is believed, and `weigh` is unchanged.

**Tests.** judge `laggards_that_cannot_reach_the_leaders_witness_wait_it_out_only_twice` fails without the fix. It also asserts that nothing is installed in the first two seconds.
`a_witness_that_is_heard_only_after_a_refusal_still_has_its_say` guards the check. It passes with and without the fix, and fails if the round that is carried over stands for both.

**Cost.** A witness that is silent for one second and back in the next now costs a refusal, where it used to bear the first snapshot out. The anchor is then refused too if it is of an earlier entry, and the third try succeeds.

**What remains.** This case takes 4.5 s of the 5, so a second election within it would still break the bound, as in [X18](bug-X18-slow-after-a-split.md). No run has shown that.

## A pause that was taken for a slow disk

After flushing a vote, a replica starts no election for [eight times as long as that took](../decisions/stuck-replicas.md#five-slow-disks). At seed 880000664 four replicas stood at once on slow disks, and were paused for about a second during that flush.
The vote was split. All four then waited from 12.5 s to 21.2 s, though only one disk was still slow. Another split vote, the new leader's grace and the second itself made up the rest.
One flush that hung would do the same, for up to 15 s.

**The fix.** Whenever Raft wants an election and must wait, the replica writes its vote again and times the flush. It then waits no longer than a vote that took that long would call for.
A disk that is still slow shortens nothing. That seed now has a leader at 12.8 s, and its longest freeze is 1.8 s.

**Test.** judge `a_candidate_whose_disk_has_mended_soon_stands_again` fails without the fix. Its disk is slow for one flush, or for three, so a single second look would not pass it.

**Cost.** A replica that waits with no leader keeps one small flush under way, and another write can wait behind that. On a disk whose flushes vary widely, one quick flush ends the wait early, and may spoil an election.

## The seeds

sim `log_time_keeps_its_pace_while_two_followers_need_one_snapshot` and `log_time_keeps_its_pace_after_slow_disks_have_spoiled_an_election` lost only their `should_panic`.
Their logs show the same elections and snapshots as before, up to the wait that was shortened.
With both fixes, 400 fresh runs of `faults` from seed 882,000,000 and 300 of any kind from 882,100,000 broke no promise. That is too few to show the old rate gone.

A tester's 25 episodes of pauses, slow disks and a witness that came and went broke nothing. They showed one more cost: on evenly slow disks an election takes about one flush longer. It was 5.8 s against 4.3 with flushes of 1 s.
