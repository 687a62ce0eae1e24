# Lines: plain frames for parties, served by one loop

Current, but that events now travel in Borsh. [A later entry](what-the-port-costs.md) has that, and some of the runs that are missing here. It misses its goals for processor time, and may have slowed the storm.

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

## What it gains

`a7821326` and `25d0b60c` differ by this change alone, which also first sends transcripts packed. They ran by turns on a 32-core machine of their own, as release builds without thin LTO across crates, with `perf` on the fullest follower. Every run is listed. The machine's host took the most time in the second run before and the first run after.

`watchers-4000` was cut to 12 s idle and 16 s of claims. Cores are those of the follower with the most connections, about 1,120.

| | Before | After | Goal |
|---|--:|--:|--:|
| Idle, cores | 0.40, 0.37, 0.34 | 0.21, 0.19, 0.21 | 0.1 |
| Of those, the `parties` thread | 0.23, 0.21, 0.20 | 0.094, 0.077, 0.087 | |
| At 2,300 claims a second, cores | 1.68, 1.68, 1.71 | 1.51, 1.50, 1.52 | 0.8 |
| Of those, the `parties` thread | 0.63, 0.65, 0.66 | 0.40, 0.40, 0.40 | |
| The leader's cores then | 1.13, 1.18, 1.19 | 1.22, 1.20, 1.25 | |
| Receipt p50, ms | 31, 35, 30 | 21, 19, 20 | |
| Receipt p99, ms | 228, 279, 228 | 76, 45, 43 | 30 |
| Least pace, the rush of 4,000 dials included | 0.99, 0.99, 0.99 | 0.99, 0.99, 0.99 | 0.95 |
| Longest freeze, s | 1.24, 1.17, 1.12 | 1.22, 1.12, 1.13 | |
| The largest replica, MiB | 440, 439, 430 | 370, 371, 367 | 1,024 |
| Watchers' and servers' processor time, s | 63, 63, 64 | 44, 42, 43 | |
| The driver's 4,000 idle clients, cores | 0.68, 0.57, 0.56 | 0.34, 0.33, 0.34 | |
| **`storm-brief`** | | | |
| Verdict p50, s | 0.82, 1.11, 0.77 | 1.35, 0.97, 0.95 | |
| Verdict p99, s | 1.14, 1.57, 1.17 | 1.75, 1.38, 1.30 | |
| Purchase p50, ms | 20.7, 22.0, 20.1 | 23.7, 20.4, 19.6 | 9 |

The parts' own gains were not measured apart. Encoding tokens as varints was about 9% of the follower's samples before, or 0.15 cores. So packed transcripts are probably over half of the gain under load.

**The storm looks 15% slower** in the runs with a quiet host, though the ranges overlap. The cause was not traced. These are guesses, to be tried in this order:

1. A turn polls one acknowledgement for each poll of a feed, and a session takes in no batch while it has an acknowledgement to give. gRPC took up to 32 KiB of them at once.
2. The storm's two busy parties are heavy, so the loop lets every other task run after each of their turns.
3. Quotas count real time, so a turn that is preempted ends early.

## What stands in the way

- **An idle follower.** Its port now takes 0.08 cores, or 70 us a second for a connection, against a roofline of 0.03. An idle leader's `parties` thread takes 0.025 with almost no connections. Raft, the log and the checks take 0.11 for the ticks alone, so no port can meet 0.1 by itself. The presence sweep looks up every connection's stake 20 times a second, and could do so once.
- **A busy follower.** Of its 1.5 cores, `consensus` has 0.40, `parties` 0.40 and `checks` 0.36. In `parties`, copying is the largest item, at about 5% of the replica. A transcript is unpacked, packed again, encoded, and copied to the line and to TLS. The stored bytes could go out as they are.
- **A query** still crosses three threads by itself. A round's queries could share one job.

## Not done

- No run had 4,200 parties on two followers, or 8,192 on one.
- Hostile lines have met real ports only in tests, with a few keys. The benchmark `hogs` now floods lines, and was not run.
- The planted bugs still apply, but were not hunted on the new model. The loop has no planted bug of its own.
- The fuzz target `lines` compiles, and has had no campaign.
- The source grew: by 113 lines in `judge`, and by about 1,430 in `wire` and `listener`, unit tests in those files included. gRPC keeps its padding and its timed turns for parties of users' own, so only `hearing.rs` could go.

## In the simulator

Three parties in four dial lines, and the seed says which. Both ends and the loop are the shipped code, over one stream of packets. So a late or lost packet now holds up all of a party's calls, as it does on a real connection. The fourth party keeps the older model, a call at a time, and stands for gRPC.

**What that found.** One crowd run in 16 froze log time for 5.6 s. Two replicas had lost power, and the crowd's idle lines to them never spoke, so they never learned of the restart. The crowd then left, and the judge waited for it, as in [X44](../bugs/bug-X44-clock-waits-for-a-crowd-that-left.md). The older model had hidden this, since it drove every connection twice a second, which real HTTP/2 does not. A line's party now has a timer, and says by itself that it is deaf after 1.5 s.

The trace also showed a wider case of X44, which has since been fixed. A key that comes and goes at a restarted replica, while there is no leader, stays stranded: that replica's copy of the record lacks the sighting from which to strike it. The error is on the safe side, and an allowance bounds it.

One fresh crowd seed in 340 still broke the pace, in another way. That was [C40](../bugs/bug-C40-a-crowds-last-turns.md).

## Wrong guesses

- A line was at first never counted as *working*, so a flood of handshakes could evict a stranger's line that had calls open. `a_party_that_stakes_after_it_has_dialled_outlasts_strangers_handshakes` caught that.
- The leader at first paused for its probe's wait among the gRPC hogs too. It could then stop log time before its followers had found that they were behind.
