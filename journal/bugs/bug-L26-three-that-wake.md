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

## The fix forgot that it had been turned away

A tester of the judge's core replaced three paused replicas under their own host names. They woke, were turned away, and confirmed nothing for 10 s. Then they missed the other two for 3 s.
They elected a leader and confirmed a stake, and went on when they were turned away again.

**Cause.** A refusal only moved the deadline. It comes at the port, so the three never saw the roster that supersedes them. Gossip did bring them the operator's relocations, but those named the same addresses.

**Fix** (`AddressBook::replaced_in_place`). A process counts itself as superseded for good once two things hold together: it knows that the operator has signed its address anew since it started, and a peer has turned it away in the last 2 s.
It then deals with no replica, answers no party, and says that it is shut out. One of the three is enough to leave them no quorum. It need not have stalled.
The relocation alone would shut out a process that the operator chose to keep after a `replace`. The refusal alone would let a thief do so.

**Tests.** judge `a_process_that_is_turned_away_and_hears_that_it_was_replaced_in_place_is_shut_out` fails without it. `a_process_is_replaced_in_place_only_by_the_operators_word_and_a_refusal_together` pins the two conditions.

**Cost.** A process that is kept after a `replace`, or a newcomer that is started with the earlier file, is shut out if a peer then turns it away. It must be restarted with the new file.

## Nobody turned them away while their successors were down

**Found by** a tester of restores. Three paused replicas were replaced under their own names, and the judge was salvaged. The successors were then killed, and the old three woke.
They reached both survivors and heard of the `replace`. After 3 s they confirmed a stake of 777, which the judge never got. That was 3 runs of 3, with no cut.

**Cause.** A survivor turned a caller away only if another process answered at its address. With nobody there it said "unavailable", which counts as silence.

**Fix** (`AddressBook::refusal_of_predecessor`). Each call now gives the serial under which its process started. A peer whose roster lists a later one refuses the call, with no call back.
That roster shuts the caller out anyway, so a process that is its replica's latest is never refused by this.

**Test.** judge `a_process_that_was_replaced_in_place_is_shut_out_though_its_successor_is_down` fails without it.

**Cost.** One more header in each call between replicas. A release that does not know it behaves as before.

**What held** before this change. With one successor up, the three confirmed nothing. Behind a cut they confirmed, as is known, and they stopped for good within 0.6 s of the heal.

**Not tried.** By the tester's reading, a newcomer that started before a second `replace` of its address is shut out by one refusal, however much later that comes.

## Parties went back to them

**Found by** a review of the design. A party that had gone on into the new epoch returned to the old one if three replicas named a leader there, or one did for a response window. It also starts again at a salvage, and forgot its epoch just then.

**Fix** (`client::given_up`). A party that two replicas lead into a later epoch, with a restart, notes the old one beside its relocations. It uses that again only if all five replicas serve in it, which means that the operator has gone back.

**Rejected.** Refusing every lower epoch, which strands parties after a restore by wrong clocks. And noting an epoch on one replica's word, with which a thief could part a party from the judge.

**Test.** client `no_client_goes_back_to_an_epoch_that_was_given_up_unless_all_five_replicas_do`. The test of a restore into a lower epoch returned to the first epoch, as no restore does. It now goes to one that the client was never in.

**Cost.** If the operator does go back, parties wait until they reach all five, or the note is removed. A party that never heard of the new epoch gains nothing. Nor, by reading, does one that was stopped through the salvage.

## What is left

Three old replicas that hear nothing from the rest go on after those 3 s. What they confirm is lost. The same holds for three that were only cut off, or whose hosts hid the stall from both clocks, until gossip reaches them.
If successors take over their very addresses with no `replace`, gossip tells them nothing, and they go on once they have missed the others for 3 s. The last two cases are from a reading.

No design can remove the cut. Three replicas and a party behind it see just what they would if the other two had died, and then they must serve.
A lease that the operator waits out does not help, since any three must be able to renew it. So the old processes must be kept from running, and `salvage` and [the guide](../../docs/operate.md) say so.
`three_replicas_that_were_given_up_confirm_nothing_behind_a_cut` is expected to fail.

A last tester ran 17 steps of replacing, moving, old files, power cuts and a restore. The serial in each call refused no sound replica. That run found [X35](bug-X35-old-file-on-an-empty-disk.md), which is older.
