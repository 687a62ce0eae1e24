# Measuring the 1 ms

Current. How a check meets a row that is on disk is replaced by [paging-boundary](paging-boundary.md).

## The problem

The [old measure](slow-checks.md#the-measure-in-a-run) was wrong in both directions. It failed a plain C loop on a shared host. Yet it replaced
every reading over 500 us with a second try or with the peers' readings, so the published slowest checks of 440 to 500 us were only that threshold.
Ticks were not timed at all.

No one measure is both deaf to the host and sure of our own stalls. So there are [three](../../testing/load/README.md#the-1-ms). Figures are *measured* unless
marked, in development builds on a virtual machine of 32 cores at load averages of 30 to 180.

## The work meter

The code that hashes, verifies or handles a row charges a fixed price to its thread. Prices are in instructions, and two of those are a nanosecond.

| Choice | Why |
|---|---|
| A total for each thread, not an argument | A hash that is added later is counted without anyone remembering to |
| Every page is charged as if it had been read, once a check | What is in memory differs between replicas. The `hostile` test asserts equal costs on a judge that forgets and one that does not |
| It reports, and refuses nothing | A price that decided an outcome could never be corrected |

The `work` test counts a sample of each kind of check under Callgrind, and fails if one ran more than it paid for. It still holds each to a million instructions.

| The worst | Instructions | By the meter, us |
|---|--:|--:|
| Signature of a full batch | 942,000 | 702 |
| An act before the log | 791,000 | 489 |
| A step of deferred work | 65,000 | 466 |
| Last piece of the longest claim | 352,000 | 353 |
| A move in a dispute that is not in memory | 131,000 | 130 |

The two columns are often different checks, since Callgrind sees a tenth of the games. The first prices were too low for signatures, tokens and manifests, by up to
three times, and the test said so. One step ran six times its price. That was the C library sorting what the test's own restart had freed.

## No disk inside a check

The second option has [since replaced the third](paging-boundary.md).

| Option | Why not |
|---|---|
| Stop the clock around each read | That excuses the read, and does not move it |
| A read reports a miss, and the act is tried again | One change before a miss would make replicas disagree, and every chore would have to be resumable |
| **Load first, and count any read after that** | Chosen. A row that loading leaves out fails a test, and changes no outcome |

An act in a dispute of at most five pages loads them all, and its chores are part of its check, as before. Every other chore is a check of its own.
**The wait has moved and has not gone**: the same thread loads. It is reported as `longest_load_us`, and was 7 to 34 ms of wall time in storms here.
All of loading but its calls to the store [counts towards the check](../runs/review-of-replaced-tests.md#two-slow-checks-that-it-missed). The simulator found one read left inside a check, on a replica whose disk had just failed (seed 116).

## The clock and its control

Each check has a reading of its own. One reading for eight picks would have been cheaper, but one stop of the host would then be eight slow checks.
A lap of under 50 us reads as its wall time, which needs no system call and cannot be too low.

The control first had an eighth of the checks' time, and runs failed by chance. These are storms with a backlog of 500,000, one run each:

| The control's time | Checks over 1 ms | Controls over 1 ms | The run |
|---|--:|--:|---|
| An eighth | 18 in 48 s | 0 in 6 s | Failed |
| As much as the checks | 22 in 50 s | 22 in 50 s | Passed. No slow reading had a page fault |
| **An eighth, and the rest within a sixteenth of an idle thread** | 11 in 51 s | 5 in 24 s | Passed |

Equal time always would double the cost of checks on a full judge. More time after a slow check would sample noisy moments, and excuse too much.

**The rule can still fail sound code.** If stops come at random, this is how often (*calculated*):

| Stops that a run's checks meet, on average | 1 | 2 | 4 | 8 | 20 |
|---|--:|--:|--:|--:|--:|
| The control has an eighth | 0.3% | 4% | 23% | 33% | 24% |
| It has as much | 0.3% | 4% | 12% | 8% | 2% |
| It has a thousand times as much | 0.4% | 5% | 4% | 0.6% | 0 |

And in a process with under 10,000 checks, p99.99 is the longest reading. So one stop fails a run as small as `smoke.json`. That failed the default tests twice on a busy machine, so
those that run `load` no longer heed the clock's verdict. They still hold the meter and the disk, and `load` itself still fails such a run. A slowness that only the clock sees now needs a benchmark to show.

## The old causes, planted again

Runs are of `smoke.json`, and `check` failed each history that `load` did. The first two patches are in `crates/sim/planted`.

| Planted | Caught by |
|---|---|
| A claim reads the disk inside its check, as with the cold filter | `load`: 1,681 reads. `sim`, in its first run. The `work` test |
| Three signatures in one check | `load`: 1,384 us by the meter, though 290 by the clock. `sim`, in its first run |
| The list of events doubles | The `work` test: 2.6 MB allocated |
| A dispute's games are one list | The `work` test: over 1 ms by the meter |
| The last piece gathers its tokens again and again | The `work` test: 3.6 MB allocated |
| The allocator's walk, as 1.6 ms of arithmetic in one dissection on each replica | `load`: p99.99, and 5 slow checks against no slow control |
| The same five times on one replica; or once on each, before the log; or in a tick | The same |
| The same once, on one replica | `load`: p99.99, only because the run is small |
| Fresh pages, as 32 MiB filled in one dissection on each replica | `load`: 24 ms |
| Fresh pages, with the reserve taken away | **Nothing.** The longest reading was 398 us. That cause needs a machine that has run nothing |

The first plant spun on the wall clock. Preemption then used up most of it, and one run passed.

**What it gives up** (*reasoned*). In a large run, a stall that the meter cannot see passes if it comes fewer than five times. The old measure failed one on three replicas,
or one before the log that was slow when tried again. It passed any number on two replicas, and all in ticks. On a noisy host each slow control also excuses from 2 to 16 slow checks.

## The cost

| | |
|---|--:|
| A reading, with its histogram and the meter's lap | 42 to 72 ns a check |
| Loading and charging, in `cargo bench -p tollgate-rules` | 12% more instructions; 70 to 210 ns a pick or challenge, of 420 to 820 |
| The control | An eighth of the time in checks, and at most a sixteenth of an idle thread more |

Verdict p99 in a storm ranged from 3 to 26 s with either build on that machine, so **its change was not measured**.
