# B146: a leader whose reads hung kept a laggard out

**Found by** an independent test of the judge, by reading.

**Cause.** If the leader did not answer a follower's fetch of a payload, the append failed, and no other peer was asked.

**Fix.** The follower asks the others. It does without the payload of a committed entry only once two of them have answered, since one of any two had it.

**Cost.** Each such append still waits 3 s for the leader first.

**Test.** judge `a_replica_catches_up_though_the_leaders_reads_of_tokens_hang` failed without the fix.
