# L3: the tools' own advice rolled back acknowledged writes

**Fixed, but for old images of whole disks,** which [no replica can detect](#what-no-replica-can-know). Mirrors do, and [so do parties](#parties-that-were-away).

**Found by** the first survey's review of the operator's tools, and its reading of the project's own records.

**How it showed.** Three unreachable replicas were started on empty disks, which the tools called "always safe", and a balance of 5,000 read as 100. So it did after `vouch` for an empty disk, which that replica itself advised.
A restore that failed left a directory on which five replicas founded a new judge.

**Cause.** A roll call counted an empty disk as a witness. Neither end of `vouch` looked at the disk. `restore` marked nothing.

## The fix

1. **A disk is marked whole** when its gate first opens. A roll call gives a floor only if three of the five are.
2. **Founding takes two steps,** and nothing is committed until all five have taken both. So a kill during founding never looks like a loss, nor a loss like such a kill.
3. **With fewer than three whole disks the judge waits.** `operator salvage` says where the longest log ends. With `--accept-loss` it marks that disk as the *source*, in a new epoch. A restored disk is a source too.
   The mark excuses [only the disks that there were](bug-L11-source-that-was-down.md).
4. **`vouch` is refused** unless that disk and two others are whole. It begins [a new epoch](#a-second-design).
5. **A restore leaves a marker** until it has succeeded. No replica starts beside that, and another restore may.
6. The messages, the help and the guide now say to bring replicas back with their disks.

## Tests

Three tests of `paused::losses` failed when empty disks counted, three when no epoch began, and one when the source kept its mark. Another cuts the power at 30 moments of a founding, with and without two lost disks.
`no_replica_starts_on_a_failed_restore` failed without the marker. The model loses an entry in 8 steps if empty disks count, and in 6 if one is vouched for. With two of three disks emptied and a vouch it loses none, in 424,807 states.
Of the two scripts that showed the bug, one now finds the judge waiting, and the other is refused.

`with_three_or_four_disks_lost` relied on the judge going on by itself, and now runs `salvage`. The model's check of progress no longer expects a vouch to found a judge with a replica missing.

## What it cost

- Three or four lost disks need the operator. A judge cannot be founded until all five have started, even by vouching. Founding takes two more roll calls and flushes.
- Reports and the log's format changed.

## What failed, and what is left

- **Every `vouch` began a new epoch, at first.** A true one undoes nothing, but gateways restarted: 156 of 2,915 cases in a fault run broke the promise of a reply.
  For a while only `--accept-loss` began one, and a false plain `vouch` undid entries in the same epoch. [The second design](#a-second-design) ends that.
- **A vouched replica first took its floor from blank disks too.** One of the model's long searches then found a judge that could not recover: only a blank disk held that entry, and it could no longer be vouched for. Only whole disks count now.
- **An old image of a disk looks whole.** See [below](#what-no-replica-can-know).
- Five empty disks found a new judge.

## An independent review

**Held.**

- Real replicas were killed 1,312 times, at random moments of 14 foundings and of the rejoining after them, often all five at once, and with up to two disks emptied. None needed the operator or lost the balance.
- The three that alone held a write lost their `state` folder, or got an earlier one: the write survived. When they lost `log`, the judge waited.
- The long search that had found a judge unable to recover now passes, in 39,012,823 states.

**Broke, and since fixed:** [L11](bug-L11-source-that-was-down.md).

**Changed.** The guide's example was the plain `vouch`, which hides a loss. The guide and the waiting replica now advise `--accept-loss`, and say what it undoes.

`with_three_or_four_disks_lost` keeps all its assertions, and `no-rejoin-gate.patch` plants the same line. The model's check of progress is weaker only as the fix is: it vouches for no disk that is not whole, and founds no judge with a replica missing.

## A second design

1. **A copy of a data directory is known for one.** The directory keeps the time at which a file of its log was made, which no program can set. A copy counts as an empty disk until it has caught up, though its entries are used.
   So three old copies wait for `salvage`, and nobody can vouch for one.
2. **Every `vouch` begins a new epoch,** and parties need not restart for it. Each pulse names the replica's last entry, and the last before its term and before its epoch. Each acknowledgement names its entry.
   A client keeps the last entry that it was told of, and its feeds' last cursor. It goes on into the very next epoch if that begins after both. In any doubt it starts again. `--accept-loss` skips an epoch, so that all do.
3. **A party is a witness.** If two replicas' logs rule its entry out, it starts again, even in the same epoch.
4. **So is a replica with a longer log.** Before it takes a snapshot of a later epoch, it asks its peers whether its own entries are undone, and stops if two say so.

**Tests.** Each of these failed without its part: `three_old_copies_of_directories_wait`, on real processes; `a_false_vouch_of_which_the_operator_is_certain`; `a_true_vouch_loses_nothing`, which now has a party that must not restart;
`a_party_whose_acknowledged_entry_is_undone`; `a_replica_whose_entries_are_undone_takes_no_snapshot`. The model loses an entry if copies are trusted, and none if they are known.
`a_vouched_replica_does_not_wait_for_entries_that_only_a_blank_disk_holds`, from the first fix, has now been seen to fail without it.

`a_true_vouch_loses_nothing` pinned that a plain `vouch` keeps the epoch. It now pins the new ones. Two tests of mirrors put five replicas on copies, and now remove the time from those, as an image would keep it.

**Runs.** The fault run that the first design broke, `lose-two`, held with a plain `vouch`. So did `amnesia`, `restore`, `replace`, `same-name` and `move-back`, one seed each on a crowded machine, and the scripts behind L1, L2, L3 and L6.

**What it cost.**

- A pulse and an acknowledgement each have one more field. Speed was not measured.
- Three directories that are copied at once need `salvage`, even if nothing was lost.
- After any `vouch`, a watcher that restarts checks every open answer again. A mirror that was away until the log had been purged stops, as after a restore. A party starts again if it missed the last election before the `vouch`.
- A replica that lies about its log can make a party start again. It could already set that party's clock.

## What no replica can know

Take two histories. In both, two replicas are cut off, and at one instant images are made of the other three's disks. In the first the power fails at that instant.
In the second the three go on, acknowledge a write, stop, and are put back on the images. All five disks are then the same bit for bit, the two have heard the same, and the clocks can read the same.
The first must go on with no operator. So the second does too, and no rule on the replicas can keep the write, or ask before it is given up.

A new epoch at every power cut would announce both alike, and so tell nobody which had happened. It would also stop every mirror that had been away. Only those who were told of the write can tell the two apart, and they do: a party starts again, and a mirror has proof of a fork.
`three_old_copies_of_disks_undo_nothing_unannounced` has the second history, and is expected to fail.

Until [a later fix](#parties-that-were-away), a party could miss it (reasoned) if only a query or a feed told it of the lost entries, in the moment since its last pulse. It could too if the new log uses its entry's term again or passes two elections, and the party does not hear its old replica until that has got as far as before. A party that was down knew nothing.
A watcher that missed it passed over the answers whose numbers it had already checked. Old files that are written over the present ones in place are like an image. So is any copy on a file system that keeps no time of birth.

## An independent review of the second design

**Held.** Five real replicas were killed six times around their first start, and twice more with a remount and a change of owner and mode between. That was on ext4, tmpfs, an overlay, and ramfs, which keeps no time of birth.
None needed the operator. The only directory taken for a copy was one that `mv` had to move on the overlay. With all five copied, the judge waited, and `salvage` kept the balance. The shipped systemd unit filters no system call.
By reading, no ordinary election can make a party start again. A lying replica can, as it can [tell a party anything](../../testing/attacks.md). The argument above holds for images.

**Broke, and fixed.** Each test failed without its fix.

- **A directory that was moved aside and back undid entries,** and the guide has operators keep such directories and bring lost disks back. The argument does not cover it, since the peers had met the disk that stood in for it.
  An incarnation now names its disk, and the roster keeps each replica's latest incarnation that had a floor. Any other disk counts as lost until it has caught up. If only lost disks had heard of the stand-in, it is still like an image.
  Test: `a_directory_that_was_moved_aside_is_not_whole_once_another_has_stood_in_for_it`. At first that doubled the roster in messages, which then did not pass a narrow link, and two tests of `paused::links` failed. It now adds 45 bytes. Three such directories at once need `salvage`. It is outside the model.
- **No party noticed images that were made while the judge was down.** The next election had the same term both times, so no log ruled an entry out. A party now starts again if a replica comes back, names a leader, and has applied less than it had told.
  On real processes none of four parties started again without that, and all four with it. Test: `a_party_starts_again_if_the_judge_goes_back_to_images_and_uses_a_term_again`.
  A replaced process that wakes from a pause might, for a moment, make a party that has heard its successor start again for nothing (reasoned).
- **A watcher that did notice kept its bookmark:** [W30](bug-W30-bookmark-after-lost-entries.md).
- **Files that were put back into the same `log` folder passed for the original.** The time is now that of the file `log/flushed`. `three_old_copies_of_directories_wait` puts its copies back that way.

**Changed tests.** `a_true_vouch_loses_nothing`, `vouch_falsely`, the mirrors' `copy` and the model's check of progress are as strict as before.
But the fault tests' old disks had become known copies, so no real replica was tried on an old disk that looks whole. They are images again. The test of copies now also steps aside where the time of birth is zero, as the replica does.

**Runs.** `restore`, `lose-two`, `amnesia`, `replace`, `same-name` and `move-back` held, one seed each on a crowded machine, before the roster was made small again.

## An independent review of those mends

They held. On a paused clock, 120 seeded runs each had up to 24 restarts, wipes and power cuts of all five, at any moment of the last recovery, with at most two disks empty at once.
None needed the operator, and none made a party start again. Two runs ended early, since the test took the refusal of a repeat for a failure.
`kills_wipes_and_power_cuts_need_no_operator` keeps four of them, and fails if a replica serves before it has applied its log. Times of birth, later epochs and the bookmark were only read.

## Parties that were away

**How it showed.** A real watcher checked two answers, and was killed. Five replicas went back to images, and three lies took the first numbers. The watcher came back, and challenged only the third.
A running party missed the loss too, if the term was used again and it was away until the log was as long. Its feed then went on from its old cursor, and so skipped new events, such as challenges.

**Cause.** All that a party held the judge to was terms and indexes, and a log that goes back uses both again.

**The fix.**

1. **A feed's cursor has a seal:** eight bytes of the log's hash. A replica compares it with its own at that index. If they differ, it sends the same index with its own seal, and the party starts again. If it no longer knows its own, it tells of a gap.
2. **Each connection has a landmark:** the last claim that it has told of, by number, id, root and the close of its window. A replica cannot lose an entry without ending its connections.
   So when one ends, the party asks the judge for that number, and starts again if it gets another claim or none (`client::landmarks`). That works however long the party was away.
3. **A watcher saves its landmarks in its bookmark,** and asks for them before it believes that.

**Tests.** Each failed without its part: judge `a_party_starts_again_if_its_feeds_cursor_is_of_another_log_with_the_same_term`; client `a_client_is_told_if_a_number_has_gone_to_another_claim_while_its_lines_were_down`;
and, on real processes, `a_watcher_that_was_down_while_the_judge_went_back_to_images_checks_the_same_numbers_again`.

**What it cost.** Nine bytes in each bulletin, and 3 MiB at a replica, which keeps the seals of 131,072 entries. A feed that has been away for more is told of a gap. The fields are new, and a client that sends no seal is served as before.
A party makes one small query for each connection that ends, and a watcher one more for each gap. A bookmark of an earlier release is ignored. Speed was not measured.

**What was left** (reasoned), until the review below. Both cases need a party that was down, or a replica that no longer has the seal.

- A landmark is one claim. A cheater who made the last lost claim, and knows of the loss, could make it again under the same number. It would have to do so at the same millisecond of log time.
  A hash of all earlier claims in each answer's row would close that, at 32 bytes for every answer.
- If no claim that a running party knew of is lost, it gets only a gap. It asks again what it owes, but does not start again.

client `a_client_goes_on_only_in_a_log_that_has_all_that_it_was_told` was seen to fail when a client ignores a log that rules its last entry out, and when it ignores its feed's cursor.

## An independent review of that

**Broke, and fixed.** Both tests failed without their fixes.

- **A watcher that was down missed the loss of a verdict, if no claim was lost with it.** On real processes it overturned a lie, and was killed. The judge went back to images from between the claim and the challenge.
  The watcher's landmarks all stood, so it believed its bookmark, which had passed the lie. A bookmark now also saves the furthest cursor of its watcher's feeds, and is void unless the log still has that (`Client::still_has_place`).
  That shows a claim that is made again, too, since the log's hash differs. Test: `a_watcher_that_was_down_while_the_judge_lost_a_verdict_and_no_claim_challenges_again`.
- **A party whose cursor the replicas had forgotten got only a gap.** One restart from a later checkpoint makes them forget. By reading, that does harm: a server ignores duties on an answer that it knows as settled.
  The state now keeps the log's hash at the 1st, 2nd, 4th, 8th... entry of each term, as *milestones*, and half of a seal is the last of those. A log that goes back begins a term, so its milestones differ.
  Test: `a_place_in_another_log_is_known_for_that_though_the_replicas_have_forgotten_its_entry`.

**Cost.** Up to 12 KiB in each checkpoint. A watcher's start waits for one more query and two bulletins, and it writes its bookmark up to once a second even when there are no claims. A seal has 32 bits of its own entry's hash, where it had 64.

**What is left** (reasoned). Landmarks still cover the claims in each of these.

- A replica keeps 1,024 milestones, which is at least thirty terms. A party that is away for more gets a gap.
- A term that is used again may begin with the same entries, until its leader first logs the wall clock, which takes at most a second of log time. A cursor from about then is told apart only while the replicas remember its entry.
- A watcher's feed may be a moment behind its queries. A watcher that is killed in that moment misses a loss of just those entries.

**False alarms.** By reading, no sound replica causes one. Reads are linearizable, a pruned answer keeps its receipt, a mirror's claims count only once the judge's hash has confirmed them, and a snapshot brings the log's hash.
The new test also holds a client through three power cuts and a checkpoint with no loss. A lying replica can cause one, by a false claim, denial or seal, as it could before by a pulse.
To ask a second replica would not stop that: a claim that one replica told of and four deny is what a true loss looks like too. It is listed under [one replica's word](../../testing/attacks.md#one-replicas-word).

**Changed tests.** The cursors in the feed's tests, the client's stage and the wait for a bookmark are as strict as before.

**Runs.** With the fixes, `nemesis` held with seed 90418, and no party started again or gave up a bookmark. The simulator's `restores` and `faults` had no violation in 30 runs each.
