# C9: a lying upstream took a mirror's or a watcher's memory, or filled a mirror's disk

**How it showed.** Messages of 32 MiB of empty items took a mirror to 2,650 MiB and a watcher to 1,060. A snapshot that never ended put 1.1 GB on a new mirror's disk in 6 s.

**The cause.** The first is [C1](bug-C1-decoded-size.md) in a client. For the second, nobody signs a snapshot's length, and the mirror had no bound of its own.

**The fix.** A client of a mirror walks each message before it decodes it, and ends the stream if the lists would take over 64 MiB. A mirror takes at most 256 MiB of a snapshot
from its upstream, and then turns to the replicas. If it is connected to none, or the source is a replica, it takes up to half of its free disk.

**Tests.** Each failed without its fix: wire `a_reader_takes_a_relay_s_large_parts`; mirror `an_upstream_whose_snapshot_goes_on`, which also fails if the limit is the whole free disk, or is gone.
The same attacks now leave a mirror at 150 MiB and a watcher at 72, and the new mirror verifies the log after 3 s (one run each).

**What it cost.** A state of over 256 MiB comes from the judge and not from the upstream, after 256 MiB that are thrown away. Each relayed message is copied once more, and one relayed
bulletin can hold only as many events as fit the 64 MiB. A mirror needs twice a snapshot's size free to take it. No format changed.

**What is left.** A mirror that reaches no replica has only its upstream to start from.

## An independent review

The fix and its tests were read, and no attack was run. Empty rows count toward a snapshot's bound, and each of a relay's messages passes the walk. No existing assertion changed.
