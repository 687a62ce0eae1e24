# L11: a source that was down excused a later loss

**Fixed.**

**Found by** the reviewer of [L3](bug-L3-advice-that-loses-data.md)'s fix, who showed it in a test.

**How it showed.** After a salvage, the source was killed before it had seen the others catch up. Those three acknowledged a balance of 5,000, and lost their disks again.
The source came back, and a read gave 100, with no command from the operator.

**Cause.** One marked disk was witness enough, and only the source's own roll call retired its mark.

**The fix.** Each disk has a name: the run that first used it. A salvage writes the five names on the source, in one record with the mark. A roll call needs three disks that are whole or on that list.
A listed disk has lost nothing that it acknowledged since the salvage, so the usual argument holds, whether or not the source ever retires its mark.
A restored disk makes its list at its first roll call that all five answer, and until then no roll call gives a floor. `operator salvage` asks the same rule whether it is needed.

**Tests.** `a_salvage_whose_source_was_down_meanwhile_excuses_no_later_loss` failed without the fix, and now also salvages a second time.
`a_salvage_goes_on_if_two_disks_are_lost_again_and_waits_if_three_are` has a power cut just after the salvage. The model can begin after a salvage. It loses an entry if any disk is excused, and none as shipped.

**What it cost.** Reports and the log's format changed. Three disks that are emptied again before they have caught up need a second salvage, though they held nothing.

## An independent review

Nothing broke. A reading followed a copy of a listed disk, which gets a new name, a second salvage beside the first source, and two restored disks. On real processes, five copies were salvaged with nothing lost.
The test's first assertion is unchanged. An image of a listed disk keeps its name, as in [L3](bug-L3-advice-that-loses-data.md#what-no-replica-can-know).
