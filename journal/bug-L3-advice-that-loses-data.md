# L3: the tools' own advice rolled back acknowledged writes

**How it showed.** Three unreachable replicas were started on empty disks, which the tools called "always safe", and a balance of 5,000 read as 100. So it did after `vouch` for an empty disk, which that replica itself advised.
A restore that failed left a directory on which five replicas founded a new judge.

**Cause.** A roll call counted an empty disk as a witness. Neither end of `vouch` looked at the disk. `restore` marked nothing.

## The fix

1. **A disk is marked whole** when its gate first opens. A roll call gives a floor only if three of the five are.
2. **Founding takes two steps,** and nothing is committed until all five have taken both. So a kill during founding never looks like a loss, nor a loss like such a kill.
3. **With fewer than three whole disks the judge waits.** `operator salvage` says where the longest log ends. With `--accept-loss` it marks that disk as the *source*, in a new epoch. A restored disk is a source too.
   The mark goes once that replica has seen three whole disks, so it excuses no later loss.
4. **`vouch` is refused** unless that disk and two others are whole. With `--accept-loss` it begins a new epoch.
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
  So only `--accept-loss` begins one. An operator who vouches with certainty for an old copy still undoes entries in the same epoch. The replicas that held them [stop](bug-L6-undone-entries.md) when they return.
- **A vouched replica first took its floor from blank disks too.** One of the model's long searches then found a judge that could not recover: only a blank disk held that entry, and it could no longer be vouched for. Only whole disks count now.
- **An old copy of a disk looks whole.** If the three that held an entry come back on old copies, or on a mix of old and empty disks that leaves three looking whole, the judge goes on without it. To the five that is a power cut at the time of the copies.
- Five empty disks found a new judge.
- A source that is down from the moment that the others catch up keeps its mark until it is back ([L11](bug-L11-source-that-was-down.md)).

## An independent review

**Held.**

- Real replicas were killed 1,312 times, at random moments of 14 foundings and of the rejoining after them, often all five at once, and with up to two disks emptied. None needed the operator or lost the balance.
- The three that alone held a write lost their `state` folder, or got an earlier one: the write survived. When they lost `log`, the judge waited.
- The long search that had found a judge unable to recover now passes, in 39,012,823 states.

**Broke, and open:** [L11](bug-L11-source-that-was-down.md).

**Changed.** The guide's example was the plain `vouch`, which hides a loss. The guide and the waiting replica now advise `--accept-loss`, and say what it undoes.

`with_three_or_four_disks_lost` keeps all its assertions, and `no-rejoin-gate.patch` plants the same line. The model's check of progress is weaker only as the fix is: it vouches for no disk that is not whole, and founds no judge with a replica missing.
