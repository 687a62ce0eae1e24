# The feed

Current. Its events for claims are replaced by [claim-notes](claim-notes.md), and who hears a game by [audiences](audiences.md).

## The problem

450 parties need to hear of demands and dissections within milliseconds, from any replica, with nothing
missed when they change replica, and none of them may slow the judge or fill its memory by reading slowly.

## Options

All but the last were only reasoned about.

| Option | Why not |
|---|---|
| A queue for each subscriber | memory grows with the slowest, and the rules' thread does work for each |
| Events stored as rows | a storm's 64 MB of dissections written twice, and a second thing to prune |
| Replaying the log for a late subscriber | events come from the state at the time, which is gone |
| **One ring of 64 MiB, and a cursor for each subscriber** | a subscriber can fall off the end |

Falling off is affordable because a party must be able to rebuild from queries anyway, after losing its disk.
A first connection, a slow reader and a replica that has just restarted all get the same thing: a bulletin
marked as a gap, after which nothing is missed. One path, and every start exercises it.

A cursor is a log index. Every replica makes the same events from the same entry, so a cursor means the same
everywhere, and one that is ahead of a replica simply waits there.

## Heartbeats

A subscriber with no events is told of the log's progress every 100 ms, and only if there has been some, so a
replica that is cut off falls silent. Ticks come every 20 ms; passing each on would be 22,000 empty messages a
second. Silence cannot show a replica that moves but lags, so clients also compare all five replicas' pulses.

## Cost

Each subscriber filters and encodes for itself, outside the ring's lock. In the benchmark's storm every watcher
takes every dissection: 50 times 64 MB, spread over four followers. **Measured**, in one profile: all that the
five replicas did for parties, acknowledgements included, was 9,560 samples against the rules' 18,709, with
copying, encryption and page faults ahead of protobuf. Encoding each event once for everyone was planned, and
dropped on that evidence. Sending a watcher only the answers that it has challenged would save nothing here,
where it has challenged them all, but would in a market with many separate storms. A follower now [hears only slow games](audiences.md).

64 MiB is about one storm, or 30 s of claims at 2,300 a second. A watcher that is cut off for longer reads the
transcripts that it missed by query.
