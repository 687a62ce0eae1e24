# L23: a `vouch` with an old image could take a used epoch, or a lower one

What is left needs the operator's false word, and an old copy of its directory.

**Found by** a tester of the operator's tools.

**How it showed.** Three replicas were vouched for. Later one of them came back on an image from before that, and was vouched for with the other two. That gave a lower epoch, or the same.
When the first two returned, what had been confirmed after the second `vouch` was undone: 301 read 21, in four runs of four. With equal epochs, two leaders shared a term.

**Cause.** The epoch was numbered from the disks that answered. With an image among three, none need know of an epoch that the other two are in.

**Fix.** `--accept-loss` takes at least the Unix time, by the middle clock of the replicas that answer, as a salvage does.

**Tests.** judge `a_vouch_that_accepts_a_loss_outdoes_an_epoch_that_only_the_missing_replicas_know_of` fails without the fix. The tester's script holds.
`a_true_vouch_loses_nothing_and_restarts_parties_only_if_the_operator_is_unsure` expected epoch 2 after such a `vouch`, and now expects the clocks' next second.

**Cost.** Two of three clocks must be about right at such a `vouch`, or [L17](bug-L17-epoch-from-one-clock.md) follows. It also takes up to 2 s longer.

## A tester's attack

Nothing was lost after `--accept-loss`. But if the replica on the image had restarted in the first epoch, the returning two remembered that start, took it for the later, and shut the running process out.
The judge stalled until that was restarted, in three runs of three. Such a `vouch` now dates its process at the start of the new epoch.
`a_replica_that_is_vouched_for_on_an_image_is_not_shut_out_by_its_own_earlier_start` fails without that.
The tester's script still stalled, since each `vouch` adds at least 2, and four in a row had run seconds ahead of the clocks. Each now waits for the clocks to reach its epoch, which the first test checks too.

## A plain vouch

It takes the very next epoch, which is how parties know that they may go on. So the old fault was still there if the operator's word was false. No disk that answers knows of the later epoch, but the operator's record does, and was never asked.

**Fix.** The signed `Vouch` carries the epoch that the operator last began, or saw all five serve in. If no replica that answers has heard of it, the vouch is refused. `--accept-loss` goes above it, whatever the clocks say.

**Rejected.** Going above it unasked, which would undo what that epoch had confirmed. And using the highest epoch ever signed: an order that never arrived would then refuse every plain vouch.

**Test.** `a_vouch_is_refused_for_disks_that_know_nothing_of_the_operators_last_epoch` fails without the check. It replaces an expected failure that asked for a higher epoch.

**Cost.** One field in the order and one in `history.json`. A true vouch needs `--accept-loss` if the last one reached only a replica that has since gone.

## What is left

If the operator's directory is from before that epoch too, nobody who takes part knows of it. `a_false_vouch_from_an_old_copy_of_the_operators_directory_uses_no_epoch_again` is expected to fail. By reading, nor is a vouch refused if one of the three had heard of the epoch and got none of its entries. That looks like the second of two vouches that are given together.

**Why no fix exists for the first.** The three disks and the directory are then just as they were before the first vouch, which was true and had to be accepted. Only the clocks differ. A plain vouch cannot take its epoch from them, since the very next epoch is what tells parties that they may go on. An operator who is unsure has `--accept-loss`, which does. Either way one of the two epochs' entries are undone, since both were confirmed after the same entry.
