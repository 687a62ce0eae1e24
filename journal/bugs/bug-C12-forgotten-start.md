# C12: a forgotten start shut its replica out

**Fixed.** It came with the fix of [L1](bug-L1-same-name.md).

**Found by** the reviewer of L1's fix, who showed it in a test.

**How it showed.** A replica started while it could reach only one peer, which was cut off from the rest. It then lost its disk, started with an earlier clock, and rejoined the other three.
When that peer came back, the replica was shut out. A restart cured it, and nothing was lost.

**Cause.** The dead process had the higher number. One that has taken part in Raft may not raise its own, since it cannot tell a dead process from a live successor.

**The fix.** The log is a clock that does not go back. An incarnation now has a place in the log, which counts before its number. It begins as its predecessor's.
A process that is about to rejoin while a peer is silent, by a barrier or a vouch, first raises it to the end of the longest log that it has heard of. It has no floor then, so this is as safe as a new start.

**Tests.** `a_replica_is_not_shut_out_by_a_start_that_it_has_forgotten` and `nor_is_one_that_is_vouched_for_shut_out_by_a_start_that_it_has_forgotten` failed without it. The order of incarnations is outside the model.

**What failed.** At first the change ended the operator's own call to `vouch`, as one to a superseded process. A caller with no roster now speaks to the process, whatever its number.

**What it cost.** One more flush on each peer when a replica rejoins beside a silent one, and 16 bytes in each incarnation.

**What it does not cover** (reasoned). If the forgotten process had itself got as far as asking for a barrier or being vouched for, and the logs that the next one hears of are just as long, their numbers decide as before. If those logs are shorter, the forgotten process wins, until a restart.

## An independent review

By reading, no old process can vote again by this change: only one with no floor takes a later place, and that one could already raise its number.
But a disk from before a salvage or a restore could shut living replicas out. That is [C16](bug-C16-shut-out-by-a-given-up-disk.md), and is fixed.
