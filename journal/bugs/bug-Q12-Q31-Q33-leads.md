# Q12, Q31 and Q33: leads that were traced, and are not fixed

Independent tests and reviews of `36a35853` found them. Only Q12 has a test.

## Q12: two snapshots with no witness

This is from the seed's log and from reading `state_sync/snapshot_quorum.rs`. The leader saw no witness, and sent its anchor's rows. A witness then appeared, so the receivers were sure to refuse those rows. They still waited out a silent peer for 2 s before they did.

**What to try.** `Inquiry::is_settled` can say yes as soon as the rows are an anchor's and any witness has a hash. That was not run.

**Expected to fail:** judge `a_witness_that_comes_back_during_two_snapshots_soon_has_the_judge_commit`. With a witness that is back within 1 s, the log goes on after 3.57 s. With one that is back after 1.25 to 2 s, it takes 4.56 s. The seed itself had no violation on a later build, whose timing differs.

## Q31

By reading only: a follower that refuses an uncommitted void can hold up a bare quorum. It was not reproduced.

## Q33: a slow first start

It is no hang. A trace of a fresh start showed 246 flushes, one after another, before the HTTP port is served. Most are `fjall` creating 13 keyspaces under one lock. At 0.4 s a flush that is about 98 s. Each staged snapshot pays for the keyspaces again.

## The seed that is put down to X44

Seed 2710280001 still has its violation at `36a35853`. Its keys were not traced, so the link to X44 is neither confirmed nor refuted.
