# N22: an old image of the operator's directory founds a second judge (open)

**Found by** going through what the journal admits: [histories](../decisions/histories.md).

**How it shows.** All five replicas start on empty directories, and the operator's directory is as it was before the founding. `operator wait` founds a new judge, which denies all that the first acknowledged.

**Cause.** Only the operator's record says that a founding has been spent.

**Fix, where any host is the same.** A replica that has served leaves an empty file in its host's cache, which is outside the data directory. `wait` and `found` ask all five, and refuse if one has it. That covers volumes that are not mounted or were emptied.

**Rejected.** A one-time `format` on each host, as TigerBeetle has. Every script that follows the guide would hang at its first `wait`, and a script that sets up new hosts would run it again.

**Cost.** One more call before a founding. A replica that cannot write to its cache logs a warning.

**Test.** tollgate `five_replicas_whose_volumes_are_unmounted_wait_and_say_why` now runs `found` in an old copy too.

**Still open,** on five new hosts with an operator's directory from before the founding. Nothing that takes part then differs from the first founding, so no rule can refuse one and allow the other.
Expected to fail: judge `an_image_of_the_operators_directory_from_before_the_founding_founds_no_second_judge`.
