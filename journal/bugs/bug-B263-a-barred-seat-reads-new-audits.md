# B263: a barred reader's seat reads prompts that were sold after its removal

Closed by [a history that begins closed](../decisions/closed-histories.md), which replaced the bars that are described here.

**Found by** an independent test of [B251's fix](bug-B251-a-barred-reader-could-not-move.md), on real processes.

**How it showed.** A salvage undid the removal of a seated watcher, and the command was cut short. The seat was drawn for new audits, and its key read those prompts, both while it was barred and after `wait` had repeated the removal.

**Cause.** The bar is in the replicas' memory, so it cannot change a draw. And a removed reader may finish the audits that it owes. B251's fix extended that to the time of the bar, which was a mistake.

**Fix.** While a key is barred, only its games let it read. So it can miss such an audit's deadline, as before B251.

**What was left.** Once the removal is repeated, it reads the audits that were drawn meanwhile and are still owed. Not tried: repeating the removal with a bar on its seat, which has those audits drawn again.
