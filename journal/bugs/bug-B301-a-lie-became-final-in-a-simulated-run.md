# B301: a lie became final in a simulated run

Fixed. Only a process with several keys had it, and the shipped watcher has one.

**Found by** fresh runs of the simulator, in [the twentieth check](../runs/twentieth-check.md). `tollgate sim --seed 1830011205 --runs 1` shows it, here and at `fff57c6f`.

**How it showed.** One slow watcher challenged a lie about every 1.3 s. It was killed for 4.1 s, with two lies left, and its next challenge came 8.8 s after its restart. The other lie became final half a second after its window of 20 s had closed. Some links were cut one way meanwhile.

**Cause.** The watcher had no seat, so finality did not wait for it. It had two keys. A restarted process skipped the check of an answer that it had already challenged only if it had one key.
So this one replayed the lies of its six open games again, at about 1.3 s each, and came to the next too late. Both first guesses were wrong: no seat reported past the answer, and the machine was fast enough.

**Fix.** An answer is inherited once every key of the process is known to have a game on it. One key's game is not enough, since another key may still have to challenge.

**Test.** sim `a_restarted_watcher_spends_its_time_on_the_lies_that_it_has_not_challenged` runs the seed.
