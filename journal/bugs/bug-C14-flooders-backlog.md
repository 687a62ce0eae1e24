# C14: a flooder's own batches waited long after its flood

Fixed. It delayed the flooder, and lost nothing.

**Found by** the simulator, on fresh seeds.

**How it showed.** In one of 300 fresh runs of `faults`, seed 880000224, the mob flooded the judge with refused dissections for most of 17 s. Five seconds after the last fault, the leader had still not answered one of its batches.

**Cause.** [Refused acts have a quota](bug-C7-refused-acts.md). A party that is over it is served at its guaranteed rate, which is 200 kB a second with that run's ticks of 200 ms.
Its credit had grown to megabytes while its batches were answered quickly, and all of that was taken in as the quota ran out. With the simulator's patience raised the seed still failed at 10 s, and passed at 60 s.

**The fix.** Each answer from the log also says how much of its payer's quota is left. Credit lets in no more than that beyond what is unanswered, so it is at its least by the time that batches must wait.
The least credit still gives the guaranteed rate. Nothing is refused, and the simulator's check is as it was.

**Tests.** sim `a_flooders_batches_are_answered_within_seconds_of_its_flood` was an expected failure, and passes. judge `a_flooder_that_keeps_to_its_credit_is_answered_soon_after_it_stops` does not hang on a seed. It floods a leader and a follower, and fails without the fix.

**What failed.** At first the quota's bytes were taken for credit, which counts a batch's cost. That held back batches of small moves, which cost several times their bytes, and `credit_grows_by_being_served` failed.
The room is now the cost of as many such batches as would fit. That test is as it was.

**What it cost.** A payer that owes much has less in flight. Keys with no account share a quota of 1 MiB, so their credit stays near that. No format or protocol changes.
A party with several sessions at one replica may fill what is left of its quota on each, and one that ignores its credit waits as before.

## An independent review

A sender that mixes cheap batches with dear ones can have up to 8 MiB a session in flight past its quota. That breaks no promise: credit only advises, and each batch still waits for the quota before the log.
In `a_flooder_that_is_past_its_credit_on_many_sessions_delays_only_itself`, eight sessions ignore their credit at a leader and at a follower. The log grows by no more than for one, the clock keeps its pace, and another party's claim does not wait.
