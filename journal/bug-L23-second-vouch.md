# L23: a `vouch` with an old image could take a used epoch, or a lower one

**Fixed for `--accept-loss`.** What is left needs the operator's false word.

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

## What is left

A plain `vouch` is the operator's word that no disk is an image, and the operator is [trusted for that](../testing/attacks.md). It takes the very next epoch, which is how parties know that they may go on.
If the word is false, and the missing replicas have been in a later epoch, the old fault is still there. No disk that answers knows of that epoch, so only a clock could outdo it, and that is `--accept-loss`.
`a_false_vouch_outdoes_an_epoch_that_only_the_missing_replicas_know_of` is expected to fail.
