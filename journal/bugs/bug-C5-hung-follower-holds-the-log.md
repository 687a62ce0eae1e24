# C5: one hung follower stopped every leader from purging its log

## How it showed

With a retention of 16 MiB and one follower's disk frozen, the leader's log reached 180 MiB, and in a longer run 939. After a hand-over the next leader's grew too.

**Found by** the first survey's review of durability, by hanging a disk.

## Cause

Raft purges nothing that an open stream has yet to deliver, and nothing after a snapshot that is being sent. Neither had a limit, and the hung follower still answered keep-alives.

## The fix

- A stream of entries ends once its follower has fallen a whole retention further behind the purge than it has been. Raft then purges, and turns to a snapshot.
  A follower that starts far behind, as after a long transfer, need only keep pace.
- A snapshot's transfer ends once the follower has taken no part of it for 20 s, or for a second in which a whole retention was written. If the last part has gone, the leader only stops keeping the log for it.

The limit of 20 s alone was not enough. It bounded the log, but at 11 MiB a second the leader still kept ten times its retention.

## Test

`a_follower_whose_disk_hangs_does_not_make_the_leaders_log_grow_without_bound`.

## What it costs

A follower whose disk stalls for that long in a transfer starts it again. A transfer that keeps moving, however slowly, still holds the log until it ends.

## An independent review

The fix broke a slow follower. An install shows no progress, so one that took over 20 s lost the log that follows its snapshot. It was sent another, and so on for ever.
The leader now waits longer by twice the time that this follower's last install took. So the first snapshot may be wasted and the second is not, and a follower that never answers gains nothing.
One that hangs, recovers, and hangs again in its next install holds the log for twice its first hang.
`a_follower_that_takes_half_a_minute_to_install_each_snapshot_catches_up` failed without that.

A second review read this, and ran no new attack. The grace had no upper limit, so a follower that answered each install only just in time could hold the log twice as long every time.
It is now at most a minute: `a_follower_that_was_very_slow_to_install`. A follower whose every install takes over 80 s, while a whole retention is written, never catches up; a longer retention cures that.
A third review held an install up for five minutes while the judge needed that follower. It finished, with one snapshot: `with_two_replicas_down_an_install_of_five_minutes`.

## A slow disk never got its snapshot

**How it showed.** A follower whose disk took 120 ms a flush was sent a snapshot of 22 MiB six times or more, and installed none. With two other replicas down, the judge confirmed nothing until that disk was mended.

**Found by** a tester of the judge's core.

**Cause.** The limit of 20 s above. A receiver first makes an empty database, which takes about 200 flushes, and reads no part meanwhile. The sender gave up, and the next transfer began from nothing.

**Fix.** The limit doubles each time that a follower runs out of it, and is 20 s again once that follower answers an install. The other limit, of a whole retention, is as it was, and still bounds the log.
To keep the empty database for the next transfer would be quicker, but would cure only that one pause. The receiver also pauses whenever it writes 32 MiB of rows.

**Test.** `a_follower_that_is_slow_to_begin_every_transfer_gets_its_snapshot`. In the tester's case the follower now serves after 53 s, or 78 s with two replicas down, in one run each.

**Cost.** The first transfers are still wasted, and each leader counts for itself. A hung follower now holds up to a whole retention more of a quiet judge's log, as it already did of a busy one's.
A follower that paused for as long as a whole retention takes to write was still given up every time.

## A pause of a whole retention

**How it showed.** `a_flipped_bit_in_any_file_stops_the_replica_or_does_no_harm` failed on a starved machine. A follower began a snapshot every 10 s for a minute, and refused none. Only the end of its log was kept, so the cause is by reading: that test keeps 1 MiB of log, which lasts under 3 s, and making the empty database took longer.

**Fix.** A transfer that is outgrown lets go of the log, and goes on. The leader notes the longest pause that the follower came out of, and keeps the log for twice as long the next time, up to a minute. That was the rule for installs already, so one rule now covers both. A hung follower ends no pause, and gains nothing.

**Not chosen.** To double the second after each stall lets a hung follower hold 20 s of log, which is what the first fix had to prevent. To have the follower report its pauses needs a new field, and says no more.

**Test.** `a_follower_that_begins_each_snapshot_after_a_whole_retention_catches_up`.
