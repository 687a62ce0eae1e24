# L26: three replicas that were given up woke, and confirmed a write

**Fixed with no cut. Behind a cut it is open, and has no fix.**

**Found by** a tester of the operator's tools.

**How it showed.** Three replicas were paused, replaced and salvaged, and then resumed. `issue --add 1000` with the earlier cluster file reported a balance of 1001. The judge had 21, and never got those credits. That was 3 runs of 8, with no link cut.

**Cause.** The roster shuts out a predecessor because any quorum has a member who knows of its successor. Three predecessors are a quorum that has none.
The other two turn their calls away, and only gossip tells them why. In one log that took 36 ms. By a reading of the code, the tester's 1.5 s are a first call on a connection that died in the pause, 0.5 s until the next,
and the 0.8 s for which a replica names its leader after it last heard it. Faster gossip would only narrow the gap: one commit takes less than a new connection.

**Fix** (`judge::waking`). A replica that finds a gap of 2 s in its own running, by either clock, takes no append and gives no vote. It asks all four peers, and goes on when

- one answers that has not stalled itself, or has gone on since; or
- all four have answered; or
- 3 s have passed in which no peer has turned it away.

So the three commit nothing and confirm no read, and they stay so for as long as another replica turns them away.

**Tests.** judge `three_frozen_replicas_that_were_given_up_confirm_nothing_when_they_wake` fails without the fix. So do the two in `waking`, which pin how long each case waits.
`three_frozen_replicas_go_on_without_two_that_are_dead` shows that the wait ends.
With real processes, at a host load of 300 to 390, the tester's script lost nothing in 9 runs. In three more its one `salvage` came too early and was refused.
With the command sent just before the three woke, none of 9 runs lost it, and 2 of 9 did without the fix.

**Cost.** A pause of 2 s or more lasts one round trip longer. It lasts 3 s longer if every replica that answers was paused too, and one does not answer. If one of them turns all the others away then, as a [thief](bug-C2-stolen-key.md) can, they wait until it is stopped.
The peers' protocol has one more question, `is_sure`. A release that does not know it counts as silent, so no format changes.

## What is left

Three old replicas that hear nothing from the rest go on after those 3 s. What they confirm is lost. The same holds for three that were only cut off, or whose hosts hid the stall from both clocks, until gossip reaches them.
If their successors have taken over their very addresses, gossip moves nothing, and they go on for as long as their connections to each other last. The last two cases are from a reading.

No design can remove the cut. Three replicas and a party behind it see just what they would if the other two had died, and then they must serve.
A lease that the operator waits out does not help, since any three must be able to renew it. So the old processes must be kept from running, and `salvage` and [the guide](../docs/guides/operator.md#three-or-four-disks-are-lost) say so.
`three_replicas_that_were_given_up_confirm_nothing_behind_a_cut` is expected to fail.
