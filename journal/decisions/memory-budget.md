# A replica measures its process, and keeps it to 800 MiB

The manual asks for 1 GiB. Each cache and queue has a bound, but the bounds add up to more, and the allocator keeps
freed pages for some seconds ([the memory of disputes](dispute-memory.md) found 120 to 200 MiB of them). A siege of
400,000 games passed the gibibyte ([F13](../bugs/bug-F13-siege-memory.md)).

| Option | Gain | Why not |
|---|---|---|
| Ask for more memory | None | The brief's figure is 1 GiB. |
| Lower every bound until the sum fits | Needs no measuring | The parts are seldom full at once, so every storm would pay for the worst case. A part with no bound would still be missed. |
| Have the allocator return pages at once | 120 to 200 MiB, by the earlier figure | Checks would pay page faults all the time. |
| **Measure the process, and make way near a budget** | Peaks of 822 to 828 MiB in the siege | Chosen. |

Only the last option was run.

The replica reads its resident size every 100 ms, and every 25 ms once it is past three quarters of the budget. Within
32 MiB of the budget it has the allocator return freed pages. The room for open disputes is then what all else leaves,
and never under 96 MiB. Disputes are the one large part that can be read from the disk again. The rules' results do not
depend on which disputes are in memory, so replicas may differ in this.

The other 224 MiB are for what comes between two measures, for a checkpoint that is being written, and for the kernel's
buffers. Replicas that share a process, as in the simulator, have no budget.
