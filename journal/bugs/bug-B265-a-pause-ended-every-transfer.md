# B265: a candidate's short pause ended every transfer

**Found by** an independent test of the fix of [B241](bug-B241-an-election-that-never-ended.md), which made it.

**How it showed.** After a power cut one replica held the log, and four needed snapshots that took 12 s to install. The holder was paused for 2.3 s after every 5 s. There was no leader after 75 s and 13 terms. Before that fix there was one after 23 s.

**Cause.** After 2 s of silence a voter failed the ballot's call, and the candidate dropped the transfer with it. No other replica could be elected, so that gained nothing.

**Fix.** Silence only ends the voter's refusal of pre-votes, and the next ping renews that. The ballot waits until the log has come, a later term has begun, or the candidate hangs up.

**Cost.** None known.

**Test.** judge `a_candidate_that_falls_silent_now_and_then_keeps_its_transfers`.
