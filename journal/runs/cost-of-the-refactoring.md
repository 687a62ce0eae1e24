# What the new layout cost

The clock, leadership, the fair queues, the connection slots and founding were all rewritten, with their thresholds kept. None of it was meant to change a speed. This checks that it did not make things worse.

`4071d756` and `79e2a5a9` took turns on a 32-core virtual AMD EPYC. Each turn ran `market.json` (no backlog; 5 s at 230 a second, then 25 s at 2,300) and then `storm.json` (no backlog, 48 s).
The host was busy: the machine's cores waited 329, 192 and 98 s for it in the old build's turns, and 115, 125 and 109 s in the new one's.

| | `4071d756` | `79e2a5a9` |
|---|---|---|
| Storm: verdict p99, s | 2.66, 2.83, 2.91 | 1.60, 1.63, 1.85 |
| Storm: receipt p99 meanwhile, ms | 47, 76, 163 | 60, 110, 46 |
| Storm: median purchase, ms | 38, 35, 34 | 32, 31, 33 |
| Storm: a replica's peak, MiB | 357, 362, 360 | 369, 369, 373 |
| Storm: runs that failed on the clock's readings | 0 | 2 |
| Market: median receipt, ms | 108, 83, 51 | 59, 68, 60 |
| Market: median purchase, s | 8.05, 3.53, 0.27 | 1.83, 1.98, 1.32 |
| Market: runs that failed on the clock's readings | 3 | 3 |

- **Do not count the storm as a gain.** The old build has given 1.6 to 1.8 s on a quiet machine, which is what the new one gave here. Why the old one was slower in all three turns was not traced. The one fair queue is a guess, and no change was timed by itself.
- **The market says little.** Both builds were saturated, and their times follow the host's waits. In the two turns with the least waiting, the old build's median purchase was 0.27 s and the new one's 1.32 s. That may be a loss near saturation, and needs a quiet machine to settle.
