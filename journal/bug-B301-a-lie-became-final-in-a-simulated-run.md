# B301: a lie became final in a simulated run (open)

**Found by** fresh runs of the simulator, in [the twentieth check](twentieth-check.md). `tollgate sim --seed 1830011205 --runs 1` shows it, here and at `fff57c6f`.

**How it showed.** One slow watcher challenged a lie about every 1.3 s. It was killed for 4.1 s, with two lies left, and its next challenge came 8.8 s after its restart. The other lie became final half a second after its window of 20 s had closed. Some links were cut one way meanwhile.

**Cause.** Not traced. It is not known whether the watcher had a seat and reported past that answer, or the scenario asks more of so slow a machine than it can do.

**Fix.** None was tried.

**Test.** None but the seed.
