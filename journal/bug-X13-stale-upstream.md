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

## A mirror that is not new

**How it showed.** A mirror was down from entry 137. A salvage went on from entry 253, and the mirror's upstream, which had got further, stopped.
The mirror came back, took the undone entries from that upstream, showed a balance of 300 where the judge had 21, and stopped for good. A tester found it.

**Cause.** Only a mirror with no entry asked for the present epoch.

**Fix.** Every mirror asks whenever it turns to its upstream, and its next stretch must end in that epoch. That also covers one that was cut off and not restarted.
It keeps the old epoch's heads up to its own last, since they may prove a fork.

**Tests.** `a_mirror_that_was_away_takes_no_undone_entry_from_its_upstream` and `nor_does_one_that_was_cut_off` failed without it.
`a_mirror_that_was_away_still_proves_a_fork_in_the_epoch_that_it_was_in` guards the heads that are kept.

**Cost.** A mirror that cannot reach three replicas waits 5 s each time that it turns to its upstream, and then follows it as it is.
A mirror with an upstream that is behind a new epoch needs one source with all the entries from its own last to that epoch's first head. If none has them for 8 s, it stops with `restored`.
It does not check the signatures on the old epoch's heads in that stretch, so it misses a replica that dissented only there.

## Lag behind entries that were undone

**How it showed.** A sound mirror with a stale upstream said `signed` 2,570 and a lag of 47 s while the judge was at entry 452, and was not ready. A tester found it.

**Cause.** `signed` was the highest index that three replicas had signed in any epoch.

**Fix.** A head of a later epoch is later, whatever its index, and one from before the mirror's own epoch does not count. So `signed` can fall at a restore.

**Test.** `what_was_signed_and_undone_does_not_count_as_lag` failed without it.

## A mirror that was paused

**How it showed.** A mirror was frozen through a salvage, at which its upstream stopped. It woke, took the undone entries, showed a balance of 300 where the judge had 21, and stopped for good. A tester saw that in 11 mirrors of 12.

**Cause.** The upstream's heads and entries had waited in the socket, so nothing timed out. The mirror never turned to its upstream anew, and so never asked for the epoch.

**Fix.** If a stretch from the upstream is complete 5 s or more after the one before, the mirror asks for the present epoch before it keeps it. It discards a stretch that ends in an earlier one.

**Test.** `nor_does_one_that_was_paused` failed without it.

**Cost.** Nothing while heads come each second. After such a gap, a mirror that cannot reach three replicas waits 5 s more. One that was paused through a new epoch needs one source with all the entries up to that epoch, like one that was restarted.

## What is left

In both cases the mirror ends as if it had verified those entries before they were undone. It stops and warns once it hears the new epoch, and the operator must start another.

- **A mirror that reaches fewer than three replicas** follows a stale upstream as it is. To wait for three would halt every mirror that can reach only a relay.
  To believe fewer would let one replica name an epoch that never comes. Test: `nor_does_one_that_reaches_only_two_replicas`.
- **A mirror that is behind its upstream** when the new epoch begins goes on through the backlog, as long as no stretch takes 5 s. Test: `nor_does_one_that_is_behind_its_upstream_at_the_salvage`.
  The same goes for a pause that begins while the mirror asks for the epoch, or that its monotonic clock does not count, as when the host is suspended.
  To ask on a timer was not tried. After a new epoch that undid nothing, the whole backlog would have to come as one stretch, and one of over 2 GiB would stop a sound mirror.

## The last attack

Twelve mirrors of twelve followed the judge after a pause, a kill, or an epoch that undid nothing. Five sound mirrors went through random pauses and such epochs, and none stopped.
With about 1.3 s of log kept, a mirror and two that followed it stopped as `restored` at a vouch that lost nothing, with the fix for pauses and without. With 8 MiB they did not. That was not traced.
By reading, a mirror that is paused with over 2 GiB to fetch before a new epoch now needs all that as one stretch, and would stop.
