# C9: a lying upstream took a mirror's or a watcher's memory, or filled a mirror's disk

**How it showed.** Messages of 32 MiB of empty items took a mirror to 2,650 MiB and a watcher to 1,060. A snapshot that never ended put 1.1 GB on a new mirror's disk in 6 s.

**Found by** the first survey's review of what a stranger can reach, with real processes.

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

## A second review

**An upstream could still take a mirror's memory.** It kept the mirror busy with 60,000 true heads, and meanwhile sent frames of one byte, each followed by an ignored frame of 16,000. A frame that waits in HTTP/2 keeps the whole of
the buffer that it was read into, and the stream's window allowed millions. The mirror held 977 MiB when the attack stopped. A watcher reads its relay through the same code.

A reader now counts frames as they arrive and as it takes them, and hangs up once 2,048 wait (`wire::unread`). wire `a_reader_that_is_busy_hangs_up_on_a_relay` fails without that.
The same attack leaves the mirror at 171 MiB, and the first one at 157 (one run each). A replica had the fault too: [C17](bug-C17-frames-keep-their-buffers.md).

**Cost.** A reader that is over 2,048 frames behind an honest relay, or has given up calls with as many unread, dials again. A watcher then follows the judge for a while.

By reading, an upstream can put up to 2 GiB of false entries on a mirror's disk before they are cut, if the next signed head is hundreds of heads away. That bound did not look at the free disk. It is fixed as [C18](bug-C18-false-entries-on-disk.md).

**A review of the limit on frames.** It can cut an honest relay off. A reader that paused while 3,000 short parts came got the first 2,048, and all of them when it asked again.
By reading, that costs only time. A watcher turns to the judge, a mirror goes on from its tip, and a snapshot's parts are too long for so many to fit in a window.
