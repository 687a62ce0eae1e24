# RF1: a connection stayed charged for its longest message

**Found by** the workload `real-fleet`, in which the followers' ports filled and log time did not recover. An independent test under load traced the charge.

**How it showed.** After one sale of 100,000 tokens, an idle server's connection was charged 590 KiB more for as long as it lasted. By calculation, 4,000 servers would put each follower at 416 MiB, and evictions begin at 476.

**Cause.** The charge was true. Tonic keeps a decoding and an encoding buffer for each call, and neither shrinks. A party's `Submit` and `Feed` last as long as its connection.

**Fix.** The judge's and the server's services no longer use tonic's generated servers. `wire/src/calls.rs` gives each message a buffer of its own, so the memory is freed, and the charges follow:

| Charge | Falls |
|---|---|
| A submission being read | When the next is asked for |
| A request of one message | To what it means, once it is decoded |
| A response | When each frame has gone to the socket. There is no encoder's buffer to charge |
| HTTP/2's tables | Only when the connection ends. `h2` keeps frames and streams in slabs that never shrink, so this charge is left as it was |

The same sale now leaves 4 KiB, which by the same calculation puts a follower at 174 MiB. Evictions are counted, and logged at most every 10 s.

**Rejected.** Lowering the charge alone, which would hide real memory. Ending a call after a long message, which would make parties send their batches again.

**Cost.** One allocation for each message and each frame, where a buffer was used again. It was not measured. The wire is as it was.

**On one machine.** The workload `full-ports` has 4,000 bonded clients send claims of 100,000 tokens, 80 a second. Each column is one run, on ten quiet cores.

| | `630d404a` | With the fix, a debug build, ended after 110 s |
|---|---|---|
| Each follower's connections, MiB | 475, from 60 s on | 148 at most |
| The leader's | 1 | 0 |
| Handshakes a second, in all | About 75, from evictions | 5, which are the leader's probes |
| Pace of log time once the ports were full | 0.86 to 1.0 in each 5 s | 1.0 |

The old judge was driven by its own `load`, with only the field `clients` added.

**Not shown.** That reproduces the charge and the evictions, but not the pace of 0.1 to 0.3. The fleet had three times the evictions, replicas on two cores each, and servers with feeds and reads. `real-fleet` was not run again.

**Tests.** judge `a_connection_is_not_charged_for_a_long_submission_once_that_has_been_answered` for the charge. wire `an_open_call_keeps_no_buffer_of_a_long_message_either_way` counts the allocator's bytes.

**With a storm.** `full-ports-storm` adds 15,000 games at the end of such a burst. In [one run](../runs/failed-workloads.md), log time kept at least 0.99 of its pace through both and after them, and no replica passed 445 MiB. What has not been repeated on separate machines stays open as [Y1](bug-Y1-freezes-on-separate-machines.md).
