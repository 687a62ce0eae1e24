# Two loosened checks of disputes

## The simulator's `Soundness`

A schemer files one last lie when its scheme is over, and a poor watcher had no excuse for missing it. On seed 1430037635 another cheater's stalled game still locked that watcher's stake. The check was then changed so that any open lie excused it, even one on which it had no game.

The first check asked too much, since a watcher needs free stake to challenge. The second asked too little. A watcher is now excused only if it was seen to be short of stake for that lie, and each time by no more than its own open games can have taken: twice what they lock, to allow for their fees. That includes games on decoys. A first version excused any shortage beside any game, which an independent review found. One that a scheme has drained has no excuse, whatever else is open.

## What a standby adds, in the test of `quote`

The test required that a standby add 2 hours to a staller's 28 at most. With [the tree](../decisions/game-tree.md) a standby starts from the top, and adds a whole game. The test was changed to that formula, and nothing bounded the sum.

The 2 hours cannot come back. They belonged to a standby that took over its server's game. Such a standby can throw that game, and so overturn a right answer that a volunteer would save.
But a standby costs a cheater nothing, so what matters is the sum. That was 106,881 s before the tree, and 106,885 s after it. The test again holds it to the 30.01 hours that the old one implied.

Deadlines have since come to [allow for three crashes](../bugs/bug-W13-two-keys.md#three-crashes), which adds 3.5 hours. The test takes off exactly that time, and keeps its limits.
