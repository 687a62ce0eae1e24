# C14: a flooder's own batches wait long after its flood

Open. It delays the flooder, and loses nothing.

**How it showed.** In one of 300 fresh runs of `faults`, seed 880000224, the mob flooded the judge with refused dissections for most of 17 s. Five seconds after the last fault, the leader had still not answered one of its batches.

**Cause.** [Refused acts have a quota](bug-C7-refused-acts.md). A party that is over it is served at its guaranteed rate, which is 200 kB a second with that run's ticks of 200 ms.
The batches that the replica has already taken in then wait their turn, and credit allows megabytes of them.
With the quota's wait taken out, the seed passes. With the simulator's patience raised it still fails at 10 s, and passes at 60 s, so every batch is answered in the end.

**What might cure it.** Credit could shrink as a payer's debt nears its limit. That was not tried. To refuse such batches would break promise 32, and to excuse the wait would weaken the simulator's check.

**Test.** sim `a_flooders_batches_are_answered_within_seconds_of_its_flood` is expected to fail.
