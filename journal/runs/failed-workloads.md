# The workloads that had failed

Each ran unchanged, with `--history` and its documented flags, on release builds. It had nine cores of a 32-core guest whose other cores were saturated, and its disks were in memory.
The host stole up to a fifth of those cores' time. Each replica's metrics were read every 2 s. Every run is listed.

| Build | What it is |
|---|---|
| Old | `630d404a` |
| Before | All earlier fixes of the clock |
| Trial | Also [B210's fix](../bugs/bug-B210-checks-billed-for-the-store.md), and up to six [slow ticks](../bugs/bug-T6-untraced-failures.md#a-second-tick) in flight. Two were kept, and that form has not run on real processes |
| Wide | The trial, with entries of at least 160 KiB of weight, for 40. It was not kept |

| Workload | Build | Result | Longest freeze, s | Its limit | MiB |
|---|---|---|--:|--:|--:|
| `overloaded-siege` | Old | **Failed** | 7.04 | 5 | 357 |
| | Before | **Failed** | 5.22 | 5 | 371 |
| | Wide | Held | 4.44 | 5 | 372 |
| Side by side | Trial; wide | Both held | 4.08; 4.28 | 5 | 381 |
| `surge` | Before | **Failed**, also on its 400 s. The check of its history was cut short | 7.83 | 7 | 464 |
| | Trial | **Failed**, also on its 400 s and on clock readings. Its read-back was interrupted, so it shows nothing about lost claims | 7.17 | 7 | 463 |
| `surge-small`, side by side | Old; before; trial | **Failed**; held; held | 7.69; 6.60; 6.59 | 7 | 443 |
| `flood-transfers`, seed 937070 | Before | Held | 4.41 | 5 | 455 |
| `flood-transfers` | Wide | **Failed** | 5.81 | 5 | 485 |
| | Trial | **Failed** | 5.04 | 5 | 448 |
| `storm-stalling` | Trial | Held. Its verdicts' p99 of 103 s is [the deadline's own](stalled-storm.md) | 1.51 | 5 | 466 |
| `regions` | Before | **Failed** | 10.7 | 10 | 424 |
| `regions-small` | Trial | Held | 2.81 | 10 | 349 |
| `peak-faults`, seed 542372 | Before | Held | 5.20 | 10 | 872 |
| `full-ports-storm` | Before | Held | 3.22 | 5 | 445 |

No run that was read back had a wrong verdict or an honest forfeit. Neither `surge` was read back to its end. The trial's `surge` shared its parties' cores with `flood-transfers`, and then with `storm-stalling`.
The trial build also made 560 fresh simulated runs, with no violation.

## The transfers

No purchase was given up, which is how `flood-transfers` had failed. It now lies at its limit on a freeze. The flood alone leaves about 0.45 of the pace, and a hand-over and its grace every 2.5 s take half of that.

## The siege

Log time ran at 0.2 to 0.3 of its pace at the height, and about two thirds of the time went to `queued_moves`. So it waits for the guaranteed rates of 60 stakes, as it must, and its pace is the speed of a fifth of a core.
No function had over 3.4% of that core's profile. It has not become worse since the last release. Nothing in the trial build bears on it, so its passes are the host's doing, and the run lies at its limit.

**A wrong guess.** An idle judge spends most of that core on its entries, and in the siege each held only a few batches. Wider entries halved their number, but the siege cleared in 77 s for 74, side by side.
In `flood-transfers` each tick then waited behind more, and the pace fell from about 0.45 to 0.3. Three tests of the pipeline's width also failed.

## The surge

The core was never idle, and took about 1,550 claims a second. The last receipt came at 385 s. Finality had fallen 430,000 answers behind, and then went at 6,500 a second, so the run needs about 465 s here (calculated).
The last release was no faster beside it. `surge-small` has a quarter of the claims, at the same rate.

The freeze is [T6](../bugs/bug-T6-untraced-failures.md): commits took over 200 ms, and `slow_commits` had four fifths of the time.

## The regions

Until its last purchase all nine cores were full. The parties alone used 862 s of processor time, for a load that is offered in 80 s. The relays that make the distance share those cores, and the leader's round trip was 200 to 400 ms.
At a quarter of the size it stayed at 154 ms, and log time kept its pace but for the election.
