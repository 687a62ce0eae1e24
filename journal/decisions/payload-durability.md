# How tokens beside the log stay as durable as the log

Current.

**A replica appends an entry only once it has checked and flushed the payloads of its claims.** So the three that commit an entry hold its tokens, and there is no second round.
The code is `judge/src/payloads`. [How payloads travel](carrier.md) and [how they are stored](segments.md) are separate decisions.

## The problem

With tokens out of the log, Raft no longer says anything about them. It could commit a claim that nobody can check, or whose tokens are on one disk.
And a snapshot has none, so a refilled replica could pass for whole while it held no token at all.

## Flush first, or side by side

| Option | A receipt waits for | Why it was or was not chosen |
|---|---|---|
| **Flush the payload, then append** | Two flushes in a row if it is pushed, and three if it rides | A boot need look at no entry. A payload that is missing then is damage, and is fetched like any other |
| Append at once, and acknowledge after both flushes | One | Not built. A power cut can then leave an entry without its payload, and a boot would have to cut the log there. It cannot tell that from a flipped bit, or from a committed entry that was rightly stored without one. So it would cut off entries that it had acknowledged |

## Entries whose payloads are gone

The payloads of refused and expired claims are deleted within minutes, and the log is kept far longer. So a follower that catches up meets entries whose payloads nobody has.

| Option | Result |
|---|---|
| Keep every payload for as long as its entry | *Calculated:* 512 MiB of headers name 1.2 million payloads, or 17 GB at the target. Counting those against the log's retention would leave it 17 s |
| Take the leader's word that the entry is committed | A stolen leader's key could then get a claim accepted that has no payload. Nobody could challenge it |
| **Ask the other replicas** | One that has applied the entry settles it. If none has, the leader is believed unless three whole logs lack the entry. That is the trust that a snapshot from a last holder gets too |

With two replicas silent, a faulty leader can therefore still get such a claim into the log. `judge_payloads_lost` shows it once they are back.

## Refill and repair

One sweep mends a snapshot's gap, a skipped payload and a flipped bit. It lists what the store lacks, and fetches 4 million tokens at a time. After each step it rests for as long as its write took.
It checks one message at a time, which leaves a thread for new claims. A scrub reads 4 MiB a second, and a reader that meets damage is served from a peer meanwhile.

A new disk votes and appends at once. It keeps the mark `Blank` until a sweep has found nothing missing, so it is no witness in a roll call, and `operator wait` and `/readyz` wait for it.
A payload that all four peers say they lack does not hold that up, or one loss would keep every new disk blank for a week. It is counted as lost.

## Three replicas or five

This was reasoned out, and not built. Three copies would save two fifths of the disk and of the checks, and half of the bytes between replicas: at the target, about 12 of each replica's 31 MB a second.

- A commit would need *those* three, and not any three. One slow disk would then delay three claims in five, where today two slow ones delay none.
- After a failure the sender must choose again, so the entry must name the holders, and a new leader must wait for them.
- Two lost disks would leave one copy, so a flipped bit would lose tokens. With five, three are left.
- The other two would take somebody's word for the check.

Disk is the only cost that matters at a week's window. Recoding cold segments would save more of it, and is off a receipt's path.

## What went wrong

| Mistake | Found by | Test |
|---|---|---|
| Laggards took the commit index from the leader's append. A new leader calls nothing committed until it has committed an entry itself, which needed those laggards. With two replicas down the judge stood still for good | The simulator: `salvages`, seed 96 at that commit. My own test had kept the same leader | `expired_tokens_leave_the_disks_and_laggards_catch_up_without_them_from_the_last_holder` |
| A follower skipped a committed payload when its fetch had merely failed. In that run it was then the only survivor | The same run | None of its own |
| A replica told `operator wait` that it was whole before it had flushed the mark. After the next replacement and a power cut three disks were blank, and the judge asked for a salvage | The simulator: `tokens`, seed 61 at that commit | `a_refilling_replica_helps_to_commit_but_is_not_whole_until_it_has_every_payload` |
| A fetch that was cut off looked like "I lack it" | Reading | `a_peer_that_is_cut_off_during_a_fetch_is_not_taken_to_lack_the_payload` |
| A leader whose only copy of an uncommitted payload is damaged can commit nothing more, and nothing deposed it | Reading | `a_leader_whose_only_copy_of_an_uncommitted_payload_is_damaged_gives_way` |
| An older one: a disk that a salvage had given up told parties its own, later log time, just before it stopped | The simulator: `salvages`, seed 2 at that commit | `a_replica_tells_no_log_time_from_a_disk_that_its_peers_have_not_confirmed` |

Each of those tests was seen to fail without its fix. Every simulated run now ends by reading each answer's tokens from all five replicas.
The kind `tokens` also loses disks in turn, stalls their refills and flips bits. It caught the planted `entry-before-its-payload` in its 17th run, and `whole-before-its-refill` in its 21st.

A salvage from a disk that was still being refilled keeps claims whose tokens are gone. That takes three lost disks, so the simulator's disaster waits until its survivor is whole.
