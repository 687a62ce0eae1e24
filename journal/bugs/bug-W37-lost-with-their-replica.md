# W37: the clock ran when parties were lost together with their replicas

**How it showed.** A site's link failed, with two replicas and all five bonded parties behind it. Log time ran at full pace for the 25 s that were measured, and every right answer fell: 28, 23 and 24 in three runs.
In the third, the leader was one of the two. The same parties lost nothing if their replicas stayed with the rest.

**Found by** a tester of the core.

**Cause.** A party has one line, and only that replica could [report it absent](bug-W1-deaf-leader.md). A second after a follower's last sounding, the leader stopped counting its parties as present, and nobody counted them as absent.
A new leader had never heard of them.

## The fix

The leader keeps the names from each replica's last roll (`judge::sightings`). Once that run of the replica has not reported for a second, its parties are **stranded**. They count as absent, under the same rule and reserve as silent ones.

| Then | |
|---|---|
| Another replica hears the party | It is struck off for good, so it may leave again and the market settles |
| The replica comes back | Its new roll replaces the old, and says who has left meanwhile |
| The replica restarts | Its parties stay stranded, since it cannot know what became of them. Each sounding names its sender's run |
| The leader is lost | Every echo carries the sightings. Followers offer theirs to a new leader, which takes them once it has applied an entry of its own term |
| The other replicas restart | Each keeps the stranded in its file `attendance` |
| The clock runs for 3 s | They are forgotten, as absences are |

The loss of a replica also counts as a new silence, and so may begin a hold. Its last roll may have been all that showed a guest, or a party that is already absent elsewhere.

A false replica could already begin a hold or prevent one, within the reserve. It can now also add names, but at most 16,384, and none that is dated ahead of the leader's log time.

## What failed

At first a replica saved the stranded as absences of its own. When all five then restarted, the lost ones listed the same parties as gone, and that cancelled them. The third test below found it.

## Tests

In `door::tests`, with real replicas: `log_time_stands_still_for_parties_that_are_lost_with_one_follower_or_two`, `log_time_stands_still_for_parties_that_are_lost_with_the_leader_whoever_leads_next` and
`log_time_stands_still_for_stranded_parties_after_every_replica_has_restarted`. Each fails if the stranded are not counted, and the third also if they are not recalled from the file.
Those in `attendance` and `sightings` cover the bounds, a failover and a false replica. No test fails without the followers' offers, which matter only if a new leader has neither a recent echo nor its file.

With real processes, one run each, on a machine with a load of 250 to 415:

| Fault | |
|---|---|
| Two followers cut off, paused or killed, and their parties can reach no other | Log time gained 0 ms in the 25 s that began 2 s after the fault. None of 26, 26 and 25 right answers fell |
| The leader and a follower cut off with the parties | 0 ms, and none of 27 |
| Two followers paused, cut off or killed, or the leader and a follower paused, and the parties fail over | The clock was held for absences for 0, 0.1, 0 and 0 s |

The simulator has no door and takes no attendance, so it cannot have this fault yet.

## What it costs

- About a second of log time passes before a lost follower's parties are missed.
- If most bonded parties are killed for good together with their replica, the clock waits for the whole reserve, or until enough of them connect. That is four hours by default. The judge sees the same when their site is cut off.
  A party that leaves in the 200 ms before its replica is lost, or before it has failed over, counts among them.
- A follower whose soundings take over a second counts as lost meanwhile. If most bonded parties are there, that draws on the reserve.
- Each echo grows by 8 bytes for each bonded party. With 2,000 that is 320 kB a second at the leader (calculated).
- A sounding has two new fields, and an echo and the file `attendance` have a new tail. An older file is still read. An older replica's parties are not sighted, and it ignores a file with the tail.

## The attack on the fix

A tester stopped three replicas, the leader among them. All five bonded parties failed over to the other two, and four of them then left with a goodbye. Once the three were back, log time stood still for the whole reserve. The fix had caused that.

Only a leader struck names off. A follower offered the next leader its copy as of the last echo, and its fresh roll no longer named those who had come and left.

Now a replica that does not lead notes in its copy each party that leaves it. The notes go into its file and its offers, and it offers again after any sounding that fails.
A leader keeps the later of two copies, less the departures in either, if their dates are within a second. Taking only the names that both have would be wrong: while the clock is held, different rolls have one date.

The tests are door `log_time_goes_on_after_parties_have_failed_over_and_left_while_there_was_no_leader`, which fails without the notes, and three in `sightings` for the merge. None covers the repeated offer.

With real processes, at loads of 140 to 210, log time ran at full pace after the attack, with all five parties first at the three replicas, and in its control.
So it did in a run with only one party there, which could not have shown the bug. A site that was cut off still held the clock, with the leader or without: 0 ms in 25 s, and none of 16 and 14 right answers fell.

- Each sighting has a second list, in echoes, offers and the file's tail. Both lists share the bound of 16,384 names. A tail from before this change is not understood, and says nothing.
- A party that visits another replica and goes back to its first, all while no leader hears of it, looks like one that has left. It is not missed if its first replica is then lost before it reports.
- A party that falls silent at a follower with no leader, and hangs up only later, stays stranded.

The same tester found two older bugs, [W43](bug-W43-second-outage.md) and [W44](bug-W44-link-up-for-a-moment.md).
