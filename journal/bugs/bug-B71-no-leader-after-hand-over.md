# B71: a command just after a hand-over found no leader

**Found by** an independent test with replicas 140 ms apart.

**How it showed.** `operator hand-over` succeeded, and a `backup`, `hashes` or `status` straight after it said that the judge had no leader.

**Cause.** A hand-over ends when the old leader has heard of the new one. The next command asked each replica once, and needed three that had.

**Fix.** The commands that need a leader ask again for up to 2 s.

That was not enough. On a starved machine, `hashes` and `backup` found a leader whose lease had lapsed by the time that they called it. They now survey and try again, for up to 15 s.

**Rejected.** Having only `hand-over` wait. A leader also changes by itself, and a nightly backup would fail then.

**Cost.** With no leader, those commands take 2 s longer to say so. Any other lasting failure of a hash or a copy takes 15 s to be reported.

**Tests.** tollgate `a_command_waits_for_a_majority_to_hear_of_the_new_leader` and `a_command_finds_the_leader_again_if_the_one_that_it_called_no_longer_leads`.
