# L6: a replica whose applied entries were undone went on serving them

**How it showed.** A replica was started on its disk from before a restore. It was ready, and a linearizable read gave 5,000 there and 200 on the other four.

**Found by** the first survey's review of the operator's tools, with real processes.

**Cause.** `openraft` takes every entry up to the last committed one to match the leader's, without looking. The new history was applied on top of the old.

## The fix

1. **A leader that contradicts a committed entry is refused** before Raft hears of it (`judge::contradiction`). That covers entries, heartbeats and snapshots.
   The replica stops only if two peers find that their own committed logs rule its entry out. So one replica that poses as the leader stops nobody.
2. **Each disk records the last restore that it has been through.** A replica with entries from before one stops at its roll call, once two peers have gone on from that restore. This needs no log of theirs.

The message says to move the directory aside and keep it.

## Tests

`replicas_whose_entries_a_false_vouch_has_undone_stop` failed without the first, and `no_replica_starts_on_a_failed_restore_or_goes_on_with_a_disk_from_before_one` without the second.
`a_leader_that_denies_committed_entries_is_refused_and_stops_nobody` has the poser. In the script that showed the bug, the replica now stops.

## What it cost, and what is left

One more call between replicas, made only on a contradiction. A disk from before a restore now needs the operator, even if it is older than the backup.

After a salvage or a false vouch, a returning replica that is further behind than the leader's log reaches used to take a snapshot, and lose its copy of what was undone. It now [asks first](bug-L3-advice-that-loses-data.md#a-second-design).
It still takes one if fewer than two peers have run since the epoch began.

## An independent review

**Broke, and mended.** A replica with undone entries came back while the new leader's first entry was being committed. Before it had stopped, it learned of that leader, was past the index that the leader gave for a read, and answered 5,000 where the judge had 100.
A read now also waits until an entry of its leader's term has been applied. A sound replica has done that by the time that it reaches the index, so it costs nothing.
`a_replica_that_hears_a_leader_answers_no_read_from_entries_that_are_undone` failed without it.

A second review read at all five replicas just after each of 15 hand-overs, in paused time. No read failed or hung for want of an entry of the new term.
