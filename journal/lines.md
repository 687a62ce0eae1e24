# Lines: plain frames for parties, served by one loop

Current.

## The problem

Every party's connection was gRPC, with a task of its own that ran in timed turns. At `89623a48`, with 4,000 bonded connections:

- An idle follower used 0.30 of its two cores. Each second a connection had a heartbeat, a padding, its echo, a ping and its answer.
- A connection was charged 96 KiB, and 20 KiB for each call, so a replica had 2,047 slots. Two followers could not hold the target's 4,200 parties.
- Under load the `parties` thread took 159 us for each claim. An honest watcher counted as [a hog](pace-of-log-time.md#watchers).

**The roofline.** An idle connection needs one write and one read a second. With TLS and a wakeup that is about 30 us on these virtual machines, or 0.03 cores for a follower's 1,000. A throwaway prototype with no clock and no quotas idled at 0.07 cores.

## The design

A **line** carries the same calls and the same protobuf messages as gRPC, in frames of a kind, a length and a call's number. TLS's ALPN chooses it, on the same address.

| Question | Choice | What lost, and why |
|---|---|---|
| Who may have a line? | Anyone. The loop serves it while its owner is bonded. Otherwise it has a task, and takes the same timed turns as gRPC | Bonded keys alone. Every party dials before it stakes, so each would have had to dial again, and gateways would have gained nothing |
| What is in a frame? | Protobuf, so one `Edge` answers both kinds of connection and one `Remote` makes the calls | Borsh. It would have been a second set of conversions |
| Does the port read on a beat? | No. A round begins as soon as there is work, and takes in all that has come | A beat of 4 ms. A move cannot be told from a claim before it is read, so every move would have waited for it |
| What is rationed? | Bytes, or time if that is worth more: 256 KiB or 500 us for each half of a turn | Bytes alone. A feed from an old cursor whose filter passes nothing moves no bytes, and takes as long as its caller likes |
| Whose is the allowance? | The party's, over all its lines, and kept when it hangs up | The line's. One key could have had 8,192 allowances |
| How does the clock know? | A stand-in waits among the heavy parties. A follower then reports that it is behind, and a leader pauses for `queued_moves` | To let long rounds slow the leader's tick, as for gRPC. That works only while the tick shares the loop's thread |
| How many fit? | A slot has a width. A line takes a quarter of a gRPC connection's | 8,192 slots for all. So many gRPC connections would take 1.3 GiB |
| Flow control | A window of 4 MiB for each call's replies. Submissions have their credit already | None. A watcher that fell behind with its feed would have stopped its own acknowledgements |

Padding goes out with a heartbeat, and its echo stands in for the ping. It is a frame of its own in the same write, since the padder and the presence tracker are shared with gRPC unchanged.

A query still gets a task. Its place in the rules' queue must not wait for its line's turn.

These choices were made by reasoning. Only the design that won was built.

## In the simulator

Three parties in four dial lines, and the seed says which. Both ends and the loop are the shipped code, over one stream of packets. So a late or lost packet now holds up all of a party's calls, as it does on a real connection. The fourth party keeps the older model, a call at a time, and stands for gRPC.

**What that found.** One crowd run in 16 froze log time for 5.6 s. Two replicas had lost power, and the crowd's idle lines to them never spoke, so they never learned of the restart. The crowd then left, and the judge waited for it, as in [X44](bug-X44-clock-waits-for-a-crowd-that-left.md). The older model had hidden this, since it drove every connection twice a second, which real HTTP/2 does not. A line's party now has a timer, and says by itself that it is deaf after 1.5 s.

The trace also showed a wider case of X44, which is not fixed. A key that comes and goes at a restarted replica, while there is no leader, stays stranded: that replica's copy of the record lacks the sighting from which to strike it. The error is on the safe side, and an allowance bounds it.

## Wrong guesses

- A line was at first never counted as *working*, so a flood of handshakes could evict a stranger's line that had calls open. `a_party_that_stakes_after_it_has_dialled_outlasts_strangers_handshakes` caught that.
- The leader at first paused for its probe's wait among the gRPC hogs too. It could then stop log time before its followers had found that they were behind.
