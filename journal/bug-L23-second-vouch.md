# L23: a `vouch` with an old image could take a used epoch, or a lower one

**Fixed for `--accept-loss`.** What is left needs the operator's false word.

**Found by** a tester of the operator's tools.

**How it showed.** Three replicas were vouched for. Later one of them came back on an image from before that, and was vouched for with the other two. That gave a lower epoch, or the same.
When the first two returned, what had been confirmed after the second `vouch` was undone: 301 read 21, in four runs of four. With equal epochs, two leaders shared a term.

**Cause.** The epoch was numbered from the disks that answered. With an image among three, none need know of an epoch that the other two are in.

**Fix.** `--accept-loss` takes at least the Unix time, by the middle clock of the replicas that answer, as a salvage does.

**Tests.** judge `a_vouch_that_accepts_a_loss_outdoes_an_epoch_that_only_the_missing_replicas_know_of` fails without the fix. The tester's script holds.
`a_true_vouch_loses_nothing_and_restarts_parties_only_if_the_operator_is_unsure` expected epoch 2 after such a `vouch`, and now expects the clocks' second.

**Cost.** Two of three clocks must be about right at such a `vouch`, or [L17](bug-L17-epoch-from-one-clock.md) follows. Each one also adds at least 2, so several in a row can run some seconds ahead of the clocks.

## What is left

A plain `vouch` is the operator's word that no disk is an image, and the operator is [trusted for that](../docs/security.md). It takes the very next epoch, which is how parties know that they may go on.
If the word is false, and the missing replicas have been in a later epoch, the old fault is still there. No disk that answers knows of that epoch, so only a clock could outdo it, and that is `--accept-loss`.
`a_false_vouch_outdoes_an_epoch_that_only_the_missing_replicas_know_of` is expected to fail.
