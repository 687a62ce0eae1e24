# Five real replicas under faults

The model checks cover two rules. They say nothing of openraft, the disks, the sockets or the code
between them, so `crates/tollgate/tests/faults` does the same things to five real processes.

## How a test judges

Sixteen writers file claims, and play one round of a game on every eighth. One reader for each replica
asks it directly, whatever state it is in, about the newest answer and about older ones. A read may
never show less than had been acknowledged before it began. At the end every acknowledged claim, move
and verdict is read back, the judge's count of claims must equal the receipts, and the five state
hashes must agree.

**Most fault tests cannot fail.** With the gate taken out of the replica, four of the six tests that
were tried still passed, among them "any two killed, wiped or rolled back". On loopback all five
replicas have every entry within a millisecond, so losing two loses nothing. The two that failed are
those that first leave entries on exactly three disks. In one of them the audit found 350 broken
acknowledgements. A fault test of this system has to make two replicas lag before it means much.

## Bugs found

**A slow snapshot was sent for ever.** A test kept 1 MiB of log and restored a replica's old disk again
and again as the state grew. Once a snapshot took 2 s, the leader had purged the entries after it by the
time it was installed, and sent another. openraft protects the log that it is streaming, but not the log
after a snapshot in transit. The tiny setting only brought it forward: the default keeps about five
minutes of a busy market, and a week's state can take longer than that to send, so a replaced replica
would never have come back. Now a transfer holds back the purge (`raft/compaction.rs`). The price is
that the leader's log grows for as long as a transfer lasts.

**A follower that was cut off said that it was ready.** With pre-votes it never raises its term, so it
named its last leader for ever, and `/readyz` stayed 200. Reads were refused, so no promise was broken,
but a load balancer would have kept it. Now it names no leader after two leases of silence.

The test that found this was itself wrong, and was changed: it wanted 503 at once from a replaced process
that had just woken. That process reads the heartbeats left in its socket and looks ready for another
0.8 s. The test now waits for the 503, and requires every linearizable read meanwhile to be refused. That was
[undone](../bugs/bugs.md#found-by-checking-histories-under-load): the replica was fixed, and the test wants the 503 at once again.

Two more came from writing the operator's commands. Any holder of a replica's certificate could vouch;
a vouch is now signed by the operator, for one run of one process. And a replaced replica that was only
cut off could have come back and voted beside its replacement.

## Replacing a replica

A change of members needs a working quorum, and would bring joint consensus into the rejoin rule and its
model. Instead the members are fixed, and a replacement is the same replica with an empty disk, which
the rule covers already. Only its address is new. A rolling restart would spread that, but with two
replicas lost no third can restart. So replicas reread the cluster file, and refuse a caller that is not
at a listed address.

What is left to the operator: if the old process is alive, and some replicas have the new file and some
do not, one number can vote twice. `tollgate operator replace` refuses while the old one answers, and says
to copy the file to every replica before starting the new one. Nothing enforces that order. Replicas now
[tell each other, and the parties](../decisions/moving-replicas.md), which makes that window short but does not close it.

## Measured

On a shared 32-core machine with a load average of 60 to 100, twelve cores for the test and all five
replicas, and the test profile (optimised, assertions on).

| Longest gap between receipts, 20 times each | Least | Median | Most |
|---|---|---|---|
| Leader killed | 0.65 s | 0.71 s | 0.82 s |
| Leader paused | 0.63 s | 0.71 s | 0.82 s |

The goal was 1.5 s. The gap is the election timeout: a killed leader is noticed no sooner than a paused
one, though its closed sockets could tell. With four such clusters sharing eight of those cores, one
gap was 2.9 s.

In six runs each, a 10 s pause of the leader or of all five took less log time than the time in which
receipts were flowing, by 0.2 to 3.1 s: the grace after a stall makes log time err on the slow side.

In a flood, with one replica lost for good so that only a barrier would do, a replica served again 0.9 s
after a restart, and 7.5 s after losing a disk with 200,000 claims on it (one run).

One bit was flipped at the start, middle and end of each file of a stopped replica, 162 times in all. It
stopped with a message 44 times. The other 118 times it carried on, and its state hash matched.

## Not covered

A killed process keeps what it had handed to the kernel, so these tests cannot see a missing `fsync`.
A full disk is played by a limit on file size. There are no partitions, other than by pausing. [The simulator](../decisions/simulator.md) and the runs
[on separate machines](machines.md) have partitions and power cuts.
