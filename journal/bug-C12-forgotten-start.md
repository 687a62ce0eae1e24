# C12: a forgotten start shuts its replica out

**Open.** It comes with the fix of [L1](bug-L1-same-name.md), and an independent review showed it in a test.

**How it showed.** A replica started while it could reach only one peer, which was cut off from the rest. It then lost its disk, started with an earlier clock, and rejoined the other three.
When that peer came back, the replica was shut out. A restart cured it, and nothing was lost.

**Cause.** The dead process has the higher number. One that has taken part in Raft may not raise its own, since it cannot tell a dead process from a live successor.

**Test.** `a_replica_is_not_shut_out_by_a_start_that_it_has_forgotten` is expected to fail. No fix has been tried.
