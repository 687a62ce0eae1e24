# L16: of two `replace` commands at once, one was confirmed and lost

**How it showed.** Two hosts were lost, and were replaced a second apart from two terminals. Both commands exited with 0, and the cluster file had only the later move.

**Found by** a tester of the operator's tools.

**Cause.** Each command read the file, waited 2 s for the lost hosts, and wrote its whole copy back.

**Fix.** `replace` locks the operator's directory, and only then reads the file. A second command waits for the first.

**Test.** With real processes, `of_two_replacements_at_once_both_are_kept`.

**Cost.** The second command waits up to 4 s, or for as long as the first is paused. The directory must be on a file system that can lock it.
