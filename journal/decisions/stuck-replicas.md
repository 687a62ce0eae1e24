# A replica that is alive and stuck

Current, as a part of [one-decision-on-leadership](one-decision-on-leadership.md).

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

On [separate machines](../runs/machines.md), with every disk at about 450 ms a flush, receipts stopped for 12 s. I took it for a
slow leader that should have handed over, but all five were as slow. With that flush time in the machine made of memory, receipts came every
450 ms for as long as the leader lasted. Without it, **no leader was ever elected**: 133 terms in 120 s. A vote takes two flushes and
an election is given 200 to 400 ms, so each was cut short by the next. What unseated the leader on those machines was not recorded;
a checkpoint that waited for the last one, and so counted as stuck, would do it (reasoned).

It took four changes, each found by the last one's not being enough:

1. After flushing a vote, a replica starts no election for eight times as long as that took. It withholds its own pre-votes, which
   is only lost messages to Raft. Longer timeouts for everyone would have slowed every ordinary failover. Four times was too
   little: a winner whose votes took longer than a lease is made to keep silent for 1.2 s. The wait now [ends when the disk mends](../bugs/bug-X34-two-more-freezes.md#a-pause-that-was-taken-for-a-slow-disk).
2. A vote is not flushed again when its candidate wins. The term and the candidate are all that must survive.
3. A vote is waited for as long as the connection lives, and not for 1 s.
4. A checkpoint is put off while the last is being written, until memory asks for it.

*Measured* on the paused clock, from the loss of the leader to the next receipt: 2.5, 4.3 and 8.7 s at 0.45, 0.9 and 2 s a flush, so 0.7 s and four
flushes. A few of some 300 elections took over twice that, presumably for a split vote. On [real disks](../runs/machines.md#faults-under-a-storm) the gap is now under a second, and the leader stays.

**One slow leader** that is never stuck for 2 s on end now hands over. It proposes only a few milliseconds' work ahead of its rules, so
if it keeps taking 250 ms to apply what is committed, the fault is its own. It asks first whether a peer has got further, so five slow
replicas do not pass the lead round.

That was wrong where all five are starved, as the next section shows.

## A flood that stalls after a hand-over

**This has [since been fixed](overload.md), and the guesses below were wrong.** In [the repeat of the seventh check](../runs/seventh-check.md#the-repeat), `flood.json` missed its limit, with five replicas on one core. Whoever led was the slowest, since a leader has the most
to do, and the lead moved eight times in half a minute. Log time then all but stood still for 200 s. Nothing acknowledged was lost, and no honest party forfeited.

**My first guess was that the many hand-overs did it.** So an heir kept the lead for a minute (`b888c8e`). Three of eight floods still failed, each after a single hand-over. That rule also left a leader with a slow disk in place, so it was taken out.

A stalled judge is not idle. It applied 25,000 acts a second, which is what one core allows it, and two followers were checking signatures half a minute after the last change. That suggested two causes:

- Log time stands still across a hand-over, and then waits for every timed batch in the queue. So the flood's windows stay open, and games that would have been refused or forfeited must all be played.
- Batches that a client has sent again to the new leader are still in its line to the old one, which passes them on.

I tried two cures for the second, and forced hand-overs 2.5 s apart with `tollgate operator hand-over`, from 6 s on. The machine was busy, and most runs were stopped early.

| Build | Hand-overs forced | Runs in which log time got going again within about 140 s |
|---|--:|--:|
| `1035473`, before the larger checkpoints | 8 | 0 of 3 |
| `7370351` | 0; 1 | 2 of 2 |
| The same | 8 | 0 of 1 |
| An heir keeps the lead | 8 | 0 of 1 |
| And the client drops unsent batches that it has since sent elsewhere | 3 | 1 of 1 |
| The same | 8 | 1 of 2 |
| `7370351`, and the client hangs up on a line that holds such a backlog | 8 | 0 of 3 |

On quiet machines, with one forced hand-over, `7370351` missed the limit in 7 runs of 10, and the build that hangs up in 6. All 13 had gone on to give way by themselves, 9 to 56 times. The four that never did all passed.

So the fault is older than the latest changes, and stale batches are at most part of it. Neither cure is in. What has not been tried: telling a starved leader from one with a slow disk, so that it does not give way at all, and
a shorter queue for timed batches, which would let ticks through sooner. The first is the likeliest, but may not be enough: with the minute, one hand-over was.

## After a partition

On those machines, half of the claims waited about 3 s after two followers came back. A follower passes claims on over a connection
to the leader, which fell idle when it lost its leader, and an idle connection was not pinged. So it was still in use after 8 s, with TCP
backing off: retransmissions fall at about 6 and 13 s, and a ping gives up after 4. That fits, but is reasoned; what the test shows is that such a
connection was never given up. Idle ones are now pinged too, and [the wait is gone](../runs/machines.md#faults-under-a-storm).
