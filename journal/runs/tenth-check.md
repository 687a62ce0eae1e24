# The tenth check

[The outside check](../../testing/blackbox/README.md), run on a release build of `f3b3316` by someone who wrote none of the system. All runs are listed.
They had cores of their own on a shared 32-core machine. *Load* is that machine's load average as a scenario's faults ended.

**The 28 scenarios that the check had at `b373414` all held. Two new ones broke, each on a bug that was known to be open.**
[After the fixes](#after-the-fixes) those two held. At `cbd7973` three runs of 44 broke, on W22 and X7, which are still open. At `48dd764` all 36 held.

## The whole set, unchanged

It ran once, on the fresh seed 508456, four at a time on 8 cores, in 848 s. It had 29,149 answers, of which 7,474 were wrong, 22,745 games and 347 faults.
The three limits were not run, nor were the scenarios that [the ninth check](ninth-check.md) added, except `false-auditor`.

- `watchers` held, though nothing had been done about [W15](../bugs/bug-W15-skipped-lies.md) since it broke twice. That does not undo those results.
- 54 purchases with no key were paid twice. The check counts those and does not fail them. They are [W22](../bugs/bug-W22-refused-and-charged.md).

| Scenario | Answers | Games | Faults | Load | |
|---|--:|--:|--:|--:|---|
| `calm` | 576 | 391 | 0 | 38 | Held |
| `rolling` | 1,278 | 681 | 45 | 35 | Held |
| `amnesia` | 1,068 | 548 | 22 | 39 | Held |
| `replicas` | 1,415 | 741 | 10 | 34 | Held |
| `nemesis` | 1,464 | 1,169 | 55 | 44 | Held |
| `replace` | 730 | 694 | 13 | 44 | Held |
| `lose-two` | 826 | 538 | 8 | 43 | Held |
| `partitions` | 1,248 | 505 | 13 | 34 | Held |
| `deaf-leader` | 718 | 481 | 2 | 49 | Held |
| `minority` | 1,158 | 375 | 4 | 53 | Held |
| `narrow-in` | 917 | 506 | 1 | 56 | Held |
| `one-way` | 1,608 | 526 | 6 | 55 | Held |
| `narrow-out` | 561 | 322 | 1 | 52 | Held |
| `rot` | 625 | 221 | 6 | 65 | Held |
| `narrow-links` | 1,471 | 766 | 6 | 67 | Held |
| `relapse` | 1,091 | 1,159 | 2 | 86 | Held |
| `crowd` | 955 | 1,981 | 21 | 80 | Held |
| `servers` | 974 | 851 | 13 | 76 | Held |
| `watchers` | 1,499 | 1,008 | 22 | 103 | Held |
| `gateways` | 1,322 | 704 | 15 | 116 | Held |
| `brink` | 380 | 277 | 4 | 118 | Held |
| `storm` | 1,844 | 5,042 | 5 | 118 | Held |
| `slow-start` | 713 | 312 | 4 | 156 | Held |
| `long-pauses` | 506 | 242 | 5 | 174 | Held |
| `standby` | 645 | 563 | 4 | 224 | Held |
| `mirror` | 1,325 | 462 | 11 | 220 | Held |
| `throttled` | 1,161 | 808 | 4 | 204 | Held |
| `chaos` | 1,071 | 872 | 45 | 210 | Held |

## New scenarios

Each ran once on 4 cores, with seed 29051.

| Scenario | Load | What broke |
|---|--:|---|
| `narrow-all` | 45 | `allowance-kept`. Large packets to all five replicas were lost for 25 s, and log time gained 12.7 s. Both servers spent 9.5 s of their 10 s, and no answer fell. This is [W24](../bugs/bug-W24-narrow-ways-to-all-five.md) |
| `decoys` | 70 | `wrong-falls`. A cheater with a stake of 190,000 tied up a watcher's 200,000 with 192 lies, which cost it 122,660. The other 28 became final. This is [W14](../bugs/bug-W14-silent-decoys.md) |

Two drafts of `decoys` did not start. One asked for a price of 0, which `tollgate cheater` refuses, and one gave a flag that does not exist.

## After the check's own repairs

[T7](../bugs/bug-T7-false-alarms-of-the-outside-check.md) changed the recorder and two checks. These runs were to try that change.

| Scenario | Seed | Load | |
|---|--:|--:|---|
| `false-auditor` | 29051 | 45 | Held. In 7 of 105 games the first pick's deadline was before the audit's, which the old check would have failed |
| `replace` | 612748 | 85 | Held |
| `replicas` | 612748 | 97 | Held |

`--doctor` caught 61 of 61 spoiled records. A run whose recorder was made to lose a thread said so at once, and ended with no result.

## After the fixes

The check was repeated on release builds of two later commits, again by someone who wrote none of the system. Every seed was fresh, and all runs are listed.
No run lost anything that was acknowledged, or had a wrong verdict. Nothing was done about either break between the two commits, so the later results do not undo the earlier.

- **`nemesis` broke `pays-once` twice,** each time by one purchase with no key, whose client left just as its answer came. That is [W22](../bugs/bug-W22-refused-and-charged.md#in-the-tenth-check).
- **`query-flood` broke `allowance-kept`.** A watcher that restarted in the flood spent 2.5 s of its allowance, and took 10.6 s to get back to all its work. That is [X7](../bugs/bug-X7-slow-start-in-a-flood.md#it-broke-again).

### The same 28 scenarios, unchanged

They ran four at a time on 8 cores.

| Commit | Seed | Time | Answers | Wrong ones | Games | Faults | Paid twice, with no key | Held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `cbd7973` | 718119 | 936 s | 24,215 | 5,855 | 17,796 | 304 | 55 | 27 |
| `48dd764` | 346906 | 825 s | 28,812 | 7,545 | 23,469 | 321 | 45 | 28 |

Their old disks are plain copies, which a replica now [knows for copies](../bugs/bug-L3-advice-that-loses-data.md#a-second-design). So in these runs no replica came back on an old disk that looks whole.

| Scenario | Load | `cbd7973` | Load | `48dd764` |
|---|--:|---|--:|---|
| `calm` | 51 | Held | 37 | Held |
| `rolling` | 75 | Held | 51 | Held |
| `amnesia` | 78 | Held | 62 | Held |
| `replicas` | 77 | Held | 70 | Held |
| `nemesis` | 90 | **Broke** `pays-once` | 102 | Held |
| `lose-two` | 79 | Held | 95 | Held |
| `replace` | 100 | Held | 102 | Held |
| `partitions` | 96 | Held | 72 | Held |
| `deaf-leader` | 97 | Held | 52 | Held |
| `minority` | 93 | Held | 50 | Held |
| `one-way` | 89 | Held | 61 | Held |
| `narrow-out` | 142 | Held | 68 | Held |
| `narrow-in` | 148 | Held | 61 | Held |
| `rot` | 107 | Held | 105 | Held |
| `narrow-links` | 108 | Held | 101 | Held |
| `relapse` | 106 | Held | 84 | Held |
| `crowd` | 91 | Held | 88 | Held |
| `servers` | 91 | Held | 75 | Held |
| `gateways` | 103 | Held | 95 | Held |
| `watchers` | 98 | Held | 59 | Held |
| `brink` | 113 | Held | 119 | Held |
| `slow-start` | 80 | Held | 66 | Held |
| `storm` | 106 | Held | 90 | Held |
| `long-pauses` | 72 | Held | 66 | Held |
| `standby` | 88 | Held | 49 | Held |
| `throttled` | 86 | Held | 57 | Held |
| `mirror` | 100 | Held | 55 | Held |
| `chaos` | 70 | Held | 51 | Held |

### The present check

It has more scenarios, and its old disks are images again: it removes the file by which a replica knows a copy. These ran two at a time on 4 cores, beside the runs above.
At `cbd7973` the seed was 205024. At `48dd764` it was 661995, but 306001 for the last four. An empty cell was not run, nor were `long-absence` and `starved`.

| Scenario | Load | `cbd7973` | Load | `48dd764` |
|---|--:|---|--:|---|
| `narrow-all` | 61 | Held | | |
| `decoys` | 70 | Held | | |
| `unreachable` | 75 | Held | | |
| `restore` | 78 | Held | | |
| `amnesia` | 94 | Held | | |
| `rolling` | 101 | Held | | |
| `same-name` | 136 | Held | | |
| `move-back` | 136 | Held | | |
| `hung-disk` | 89 | Held | | |
| `rotten-replicas` | 89 | Held | | |
| `false-auditor` | 126 | Held | 62 | Held |
| `standby-restarts` | 113 | Held | | |
| `unfinished-calls` | 82 | Held | | |
| `dripping-server` | 86 | Held | | |
| `query-flood` | 89 | **Broke** `allowance-kept` | 69 | Held |
| `nemesis` | 66 | **Broke** `pays-once` | 76 | Held |
| `refunding-auditor` | | | 62 | Held |
| `crowd` | | | 68 | Held |
| `replicas` | | | 84 | Held |
| `mirror` | | | 78 | Held |
| `chaos` | | | 78 | Held |

## Two more runs of the same 28

| Commit | Seed | Load | Held | |
|---|--:|--:|--:|---|
| `3d1ec05` | 123017 | 41 to 125 | 28 | |
| `551bab3` | 871063 | 28 to 67 | 28 | It was started by an author of the code. [The eleventh check](eleventh-check.md) repeats it independently |
