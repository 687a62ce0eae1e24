# L12: an empty disk could take a judge for one that had yet to be founded

**Fixed.** No real run has shown it.

**Found by** the model of rejoining, once it could [begin after a salvage](bug-L11-source-that-was-down.md).

**How it showed.** An empty disk called the roll. One peer answered with an empty disk, and then caught up. The only whole disk was then lost, and answered as empty too.
The caller took the first step of founding, and the second when it next saw a whole disk. It then counted as a witness, though it held nothing, and an entry could be lost with nobody asked.

**Cause.** One roll call does not show that the five were ever empty at the same time.

**The fix.** The first step needs the same runs to answer two calls in a row, as a floor does.

**Test.** The model's `a_salvage_excuses_only_the_disks_that_there_were` failed without it.

**What it cost.** Founding takes one more roll call.

## An independent review

Nothing broke. Four real judges were founded after six kills each of all five, within 0.4 s of their starts, and none needed the operator.
