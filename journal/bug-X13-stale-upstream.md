# X13: an upstream from before a restore stopped every new mirror

**How it showed.** After a restore, a mirror was started on an empty directory, with an upstream that had stopped at the restore. It raised `restored` and stopped for good, though it was born afterwards.

**Found by** a tester of the operator's tools.

**Cause.** It took the upstream's first entries, which three replicas had once signed. The replicas had purged what followed. A mirror cannot show that a log of an old epoch leads to a snapshot of a new one, so it stopped.
An upstream's old snapshot did the same, and a lying upstream could do either at any time after any new epoch.

**Fix.** A mirror that has an upstream and no entry first asks each replica for its latest head. Three that agree give the present epoch. Its first stretch must end in that epoch or a later one, so the hash shows that all before it is the present log.
The upstream's snapshot must be of such an epoch too.

**Tests.** In mirror, `a_mirror_that_is_new_since_a_restore_takes_nothing_from_an_upstream_that_is_not`.
`a_new_mirror_takes_the_whole_log_from_an_upstream_that_has_gone_on_into_the_new_epoch` passes without the fix too, and shows that a sound upstream is still of use.

**Cost.** A new mirror that reaches only its upstream starts 5 s later. It cannot know of a restore then, so it follows that upstream, and stops if it later hears the new epoch.
The log before the present epoch now comes in one stretch, from one source. If that is over 2 GiB, or no source has all of it, the mirror starts from a snapshot and has less history.

**A tester broke the first fix,** in 3 runs of 8. A restored judge makes no head until its log time passes a whole second, so a mirror that started just then was told the old epoch.
It now also takes the epoch from each replica's first pulse. `nor_does_it_before_the_new_epoch_has_a_head` shows it.

**A sound upstream with over an hour of the old epoch's log was of no use.** Its old heads filled the room that a mirror has for one source, so its connection was given up every 5 s, and its heads of the new epoch were never reached.
A new mirror now keeps no head from before the present epoch. `it_does_so_however_long_the_old_epoch_was` failed without that.

An upstream that stopped in a *higher* epoch is still followed: see [L17](bug-L17-epoch-from-one-clock.md#what-is-left).
