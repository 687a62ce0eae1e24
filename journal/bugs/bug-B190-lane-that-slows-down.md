# B190: a server that slows down loses the runs that it has taken

**Current.** A lane [hands back](#the-fix) the runs that it cannot finish. That has been tested on a real lane, but the table below has not been run again.

**Found by** an independent test under load. Its batch of 256 calls for 4,000 tokens is served whole on quiet cores, and once had 3 served on starved ones.

**Cause.** The batch takes 82 s of a core. A lane admits runs by its last measured speed, with a margin of two. If it then slows down by more, they all fall behind together, and their gateway leaves them.
I stopped a server with signals for most of the time, after it had measured itself. Each row is one run, on a busy machine.

| Build | Lanes | Cores that the lanes got | Served | `unserved` | Refused, with `Retry-After` |
|---|--:|--:|--:|--:|--:|
| `ff74af77` | 7 | 0.89 | 256 | 0 | 0 |
| `ff74af77` | 7 | 0.28 | 97 | 132 | 27 |
| `ff74af77` | 7 | 0.04 | 0 | 256 | 0 |
| `ff74af77` | 1 | 0.07 | 46 | 0 | 210 |
| The attempt, a debug build | 7 | 0.09 | 6 | 51 | 199 |
| The attempt, a debug build | 1 | 0.07 | 41 | 0 | 215 |

Every call ended, the key's spending matched the answers served, and the user's next call was served. So this is not [the deadlock on trust](bug-B48-batch-deadlocks-on-trust.md).
In the third row all calls ended within 12 s, which is about a buyer's patience with a silent server. That was not traced further.

**The attempt that failed.** After ten seconds in which some runs were too slow to end in time, the youngest of those gave way, and went back to their gateway's queue.
Side by side on one lane, that served 41 against 46: the old build lost no run there, and so there was nothing to save. On seven starved lanes 51 were still lost. It showed no gain, so I undid it.

## The fix

A run is *overdue* once over half of its time is gone, and a smaller part of its work. A lane that keeps its speed has none, since it admits with a margin of two. If an overdue run's share of the measured speed will not do either, the lane keeps as many such runs as it has twice the speed for, and at least one. Those that need the least stay. The others decline as busy, as a run that gives way for memory does, and their gateways order them again.

| Option | Verdict |
|---|---|
| Hand back as soon as the projection is late | Not built. The projection is to the length limit, and most answers end long before it |
| Pause the late runs, and keep them | Not built. A silent stream is left by its gateway anyway, and later |
| **Hand back only overdue runs** | Chosen. A run that is nearly done outlasts a stall, and a young one may still end early |

**What it cannot do.** A small batch of a large model is bound by memory, so its step is no quicker with fewer runs. The runs that stay may then still be late. They were late before too.

**Tests.** A test of a lane with time left for half of its work was expected to fail, with 11,985 of 12,000 tokens made before a run was finished. It then passed unchanged. But it set its deadline by a first, timed run, and failed on a host whose speed changed between the two. Server `a_lane_whose_runs_are_all_late_finishes_one_of_them_first` has the same bound, and a deadline that needs no timing. It shows less: a lane that handed runs back only once they had expired would pass it. Only the unit test of the choice covers a lane with some time left. `a_lane_hands_back_only_overdue_runs_that_it_has_no_speed_for` holds the choice. The simulator has no lanes, so it has no scenario.
