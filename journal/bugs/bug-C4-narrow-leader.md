# C4: large packets were lost, and the judge stopped or ran on; with the judge's side of W2

## How it showed

**Found by** the first survey's outside check.

A path with a wrong MTU blocks a connection at its first large packet, while heartbeats and pings pass on another.

| Large packets were lost | What happened |
|---|---|
| From the leader (C4) | Nothing was committed, nobody was elected, and all five said that they were ready |
| To the leader (W2) | Log time ran while no batch could get in. Up to 116 right answers fell |
| From two followers to the leader (W2) | Those followers looked well, and kept their parties' moves |

## The fix

[Soundings](bug-W1-deaf-leader.md) are large in both directions, and share the connection that forwards batches. So the clock stops in the first two cases.
In the third, a follower whose sounding has waited for a fifth of a response window of log time, or 600 ms, names no leader. Its parties go elsewhere, and the other four carry on.

A leader grows suspicious after 2 s without a quorum's soundings, or with entries that are not committed. Five slow disks and an overload look the same, so it does not give way yet.
It has every replica send 64 KiB to every other and back, which waits for no disk. If it has no quorum by that test and another replica has, its Raft calls nobody, as for [a state that hangs](../decisions/stuck-replicas.md).
It repeats the test every few seconds, and cannot campaign until it passes or nobody else does.

A hand-over would not have done: the heir must hold the leader's whole log, and the entries that it lacks are the ones that cannot be sent.

## Tests

`paused/links.rs` has each fault, and shows that the leader stays when every disk is slow or every link is narrow. The first two faults were run again on real processes in network namespaces, and every promise held.

`tollgate sim --kind links` has a deaf replica and both narrow links. With giving way taken out, its first run fails. With only the ticker's limit taken out, 32 runs pass, since the leader is gone before an allowance is spent.

## What it costs

The judge is out for about 5 s, with log time held, before another replica leads. A link that needs over 2 s for 64 KiB counts as broken.

## An independent review

These attacks all held, and are now in `paused/links.rs`. A fault followed the lead through ten elections and then hit every link, and left no replica muffled. When only one replica's large packets reached a quorum, the lead found it.
At 80 and 150 ms between replicas there was no election and no wait for a sounding. Nor was there at 200 ms, the ticker's longest distance, where log time ran at 0.94 of its pace.
