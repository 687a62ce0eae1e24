# A replica that is alive and stuck

Both faults here were found by reading, and are tested on a machine made of memory (`paused/slowness.rs`). Neither has
been run on a real disk that hangs.

## The state hangs

Heartbeats need neither the state's disk nor the rules' thread. A leader that has lost one of them keeps its followers
loyal for ever, while nothing is acknowledged.

| Option | Why not |
|---|---|
| Stop the replica | A disk that is only slow would stop all five, and each would then have to rejoin |
| Hand the lead over | It could win the next election, and a second owner of Raft's switch for elections would race with the rejoin rule |
| **Let its Raft call nobody while it is stuck** | Costs an election |

To the others the last is a partition, which the simulator already covers, so it cannot be unsafe. Stuck means that
entries are committed and none has been applied for twenty beats of 100 ms. The outage is those 2 s and an election.
A checkpoint that hangs shows only when the next one is due, since until then it holds nobody up.

## Old entries

A lagging peer's entries were read from disk on Raft's threads. Moving the read to another thread was not enough:
`raft-log` reads under the lock that an append needs, so Raft would have waited all the same. Taking the lock for one
entry at a time was written and dropped, because a truncation in between would splice two logs. The reading thread now
draws the entry's file into the system's cache with no lock held, and then reads. If the system drops those pages again
at once, an append can still wait for one read of 256 KiB.

## Five slow disks

On [separate machines](../docs/machines.md), with every disk at about 450 ms a flush, receipts stopped for 12 s. I took it for a
slow leader that should have handed over, but all five were as slow. With that flush time in the machine made of memory, receipts came every
450 ms for as long as the leader lasted. Without it, **no leader was ever elected**: 133 terms in 120 s. A vote takes two flushes and
an election is given 200 to 400 ms, so each was cut short by the next. What unseated the leader on those machines was not recorded;
a checkpoint that waited for the last one, and so counted as stuck, would do it (reasoned).

It took four changes, each found by the last one's not being enough:

1. After flushing a vote, a replica starts no election for eight times as long as that took. It withholds its own pre-votes, which
   is only lost messages to Raft. Longer timeouts for everyone would have slowed every ordinary failover. Four times was too
   little: a winner whose votes took longer than a lease is made to keep silent for 1.2 s.
2. A vote is not flushed again when its candidate wins. The term and the candidate are all that must survive.
3. A vote is waited for as long as the connection lives, and not for 1 s.
4. A checkpoint is put off while the last is being written, until memory asks for it.

*Measured* on the paused clock, from the loss of the leader to the next receipt: 2.5, 4.3 and 8.7 s at 0.45, 0.9 and 2 s a flush, so 0.7 s and four
flushes. A few of some 300 elections took over twice that, presumably for a split vote. On [real disks](../docs/machines.md#faults-under-a-storm) the gap is now under a second, and the leader stays.

**One slow leader** that is never stuck for 2 s on end now hands over. It proposes only a few milliseconds' work ahead of its rules, so
if it keeps taking 250 ms to apply what is committed, the fault is its own. It asks first whether a peer has got further, so five slow
replicas do not pass the lead round.

**That was wrong where all five are starved.** In [one run of `flood.json`](seventh-check.md#the-repeat), with five replicas on one core, whoever led was the slowest, since a leader has the most to do. The lead moved eight
times in half a minute, and the run missed its limit. An heir now keeps the lead for a minute before it may give way in turn. The price is that an heir whose disk really is slow is put up with for that long, unless it is stuck.

**That removes the trigger, and not the collapse.** Log time stands still across a hand-over, so the flood's windows stay open, and hundreds of thousands of games that would have been refused or forfeited must be played. Followers were also
checking signatures long after the last change, which points to batches left in the old leaders' lines. I forced hand-overs in that workload, one run each on a busy machine:

| Build | Hand-overs forced | Result |
|---|--:|---|
| Before | 0; 1 | Passed |
| Before | 8 | Missed its limit of 240 s, as the first run had |
| With the minute | 2; 2 | At 95 s one was under way, and in the other log time had hardly moved. Both were stopped |
| With the minute | 8 | Log time had not moved at 142 s; stopped |
| And the client drops batches that it has since sent elsewhere | 3 | Passed |
| The same | 8; 8 | One had recovered at 142 s, and one had not; both stopped |

The last change looks like part of the cure, but three runs do not show it, and it is not in. **A judge that is this overloaded and changes its leader several times can all but stop for minutes.** The two such runs that were seen to their end lost nothing.

## After a partition

On those machines, half of the claims waited about 3 s after two followers came back. A follower passes claims on over a connection
to the leader, which fell idle when it lost its leader, and an idle connection was not pinged. So it was still in use after 8 s, with TCP
backing off: retransmissions fall at about 6 and 13 s, and a ping gives up after 4. That fits, but is reasoned; what the test shows is that such a
connection was never given up. Idle ones are now pinged too, and [the wait is gone](../docs/machines.md#faults-under-a-storm).
