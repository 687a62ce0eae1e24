# The nineteenth check

[The outside check](../../testing/blackbox/README.md) ran the scenarios and seeds that had failed, on a release build of `ff74af77`. Each ran alone, on 14 cores that builds were using too, at loads of up to 1,000 on 32.

| Seed | Held | Did not |
|---|---|---|
| 501091 | `crowd` twice, `early-ends`, `chaos`, `blackouts`, `refunding-auditor` | |
| 424139 | `one-way`, `blackouts` | |
| 480318 | `hung-segments`, `flipped-bits`, `early-ends` | `gateways` broke `money`. A first run of `early-ends` gave no result, since the host's disk filled |
| 501091, new scenarios | `late-standby`, and the second runs of `late-watcher` and `surface` | The first runs of those two. One of `siege-after-a-kill` was stopped, to free the cores |

These ran on a debug build with [B220](../bugs/bug-B220-a-seats-report-held-its-own-stake.md) fixed, at the lowest priority:

| Result | Scenarios |
|---|---|
| Held | `busy-backup` and `blackouts` on 1802; `amnesia` on 1703; `query-flood` on 205024; `siege-after-a-kill`, `minority` and `lose-two` on 501091 |
| Broke four checks, as it is meant to | `long-absence` on 420501. `money` held there, with a lost seat and second games |

The other scenarios that [the eighteenth check](eighteenth-check.md) did not name were not run.

## What broke

**`gateways`: the check was wrong.** It said that the watchers were 591 credits short. A cheater's claim was right, its accomplice challenged it and timed out, and two watchers saved it.
The check adds up all who share rewards, accomplices included, so it took the accomplice's lost bond and fees for the watchers' loss. It now takes those out. The same record then holds: the volunteers gained 512, where it expects 513.

**The new scenarios' own mistakes.**

- `late-watcher` required a seat while the operator had removed the watcher. All 432 lies fell in that run too.
- `surface` used stop strings of one token. Those claims had the expected tokens and another root, presumably since such a string becomes a stop token of the task. Its strings now have two tokens.
- It also took the start of a published prompt with tools for a leak of the others, which begin alike.

## The simulator

6,100 fresh runs of `ff74af77`, from seed 1700000100, broke no promise. The goal of 30,000 takes about 14 hours of a processor.

Of 1,200 more on that debug build, one broke `Fairness`: seed 1700007146, which does so at `ff74af77` too. It says that the server lost its own game by a step, though no answer was overturned.
The check was wrong, which is [B280](../bugs/bug-B280-a-standbys-verdict-taken-for-a-loss.md).
