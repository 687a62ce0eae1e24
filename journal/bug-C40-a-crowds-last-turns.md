# C40: log time waits a little too long for a crowd's last turns (open)

**How it shows.** `tollgate sim --kind crowd --seed 5092 --runs 1`, at `56cbedc6`. Log time gains under a second in 8,480 ms, of which 3,460 are excused, so the check fails at its limit of 5 s. The last reason logged is `port_crowded`. The crowd has left, and nobody is absent.

**How often.** Once in 340 fresh seeds: 100 from 5000, 90 from 6000 and 150 from 7000. Before [lines](lines.md), at `76ff44b9`, the 100 from 5000 passed, which is too few to tell the rates apart.

**The likely cause** was found only by reading. The check excuses 12 s from when a key last asked. The judge waits for 12 s from that key's *turn*, which may be 100 ms later for each key in the queue. The clock errs toward waiting, so no window closes early.

**No test shows it.** Any change of the schedule gives that seed another run, so the case must be staged.
