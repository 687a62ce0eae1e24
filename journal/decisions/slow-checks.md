# What lands inside a check

Current for the causes. Its measure is replaced by [work-meter](work-meter.md).

The causes here still stand. The strobe and the retiming have [been replaced](work-meter.md).

## The problem

A check may take 1 ms of processor time. Large runs had single readings of 1 to 7 ms, and nobody knew whose they were. All
figures here are *measured* in a Firecracker VM with 32 cores and no instruction counters, at load averages of 20 to 100.

## Whose they were

A throwaway build logged every long reading. A profiler sampled the checking threads, with page faults and kernel stacks, and
the two were matched by time.

| What the samples showed | Longest | Whose | Now |
|---|--:|---|---|
| mimalloc walking the thread's heap (`mi_theap_collect`), inside a dissection | 1.5 ms | Ours | [Another allocator](#the-allocator) |
| The kernel finishing disk writes, or freeing what RCU had put off, on our thread (`handle_softirqs`) | 2.8 ms | The machine's | Not counted |
| No sample at all, for milliseconds | 3.8 ms | The host's | Not counted |
| Samples late, and again and again in one place. Once, ten threads in two separate clusters had this within 10 ms | 17 ms | The host's | Not counted |

Interrupts were the commonest. This machine takes all those of its disk on one core. The heap walk was seen in a storm with four million
games that never got to its end. So it is still only the likeliest cause of the earlier 7.4 ms.

The [test of work](#a-bound-that-noise-cannot-touch) then found what no run had shown:

| In one check | Was | Is |
|---|---|---|
| The list of an entry's events doubled | 2.6 MB | In pages: 25 KB |
| The list of games waiting at a spot doubled | 512 KB for 100,000 | Gone with the paging of disputes |
| The last piece of a claim of 131,072 tokens gathered them | 3.7 MB, 4.0M instructions | 415 KB, 0.29M |

For the last piece, exact sizes alone left 926 KB and 1.2M instructions (`rules: a claim's last piece copies its tokens twice, not
six times`). Now each piece packs its own chunks, and the last puts them end to end. The tokens are unpacked for the feed when the
entry's events are taken. That work has moved, on the same thread, and has not gone. A draft that is filled in place would have
let 4 KiB reserve a megabyte.

**Fresh pages: a guess dropped too soon.** One store to a fresh page reads up to 1.07 ms, once in two million, and few long readings had
a fault in them. Then `flood` failed with 4.2 ms, and dozens of readings were all inside the kernel's clearing of a page. The host
was probably finding memory for each, slowly enough to add up and quickly enough for strobes to stay on time. Nearly all were before
the log, where a signature's digest first encoded its whole batch, into up to 16 new pages. It now hashes through a buffer of two.
A few were in the rules, the worst 1.1 ms. No reserve of touched pages was built, in the belief that jemalloc gives no say in which pages
it hands out next. That was wrong, and [there is one now](#a-reserve-of-touched-pages).

Nor was a read ahead. Over two million answers, one long reading had a sample in a read from a file, and it counted for 500 us. A cold
disk under a larger backlog was not tried.

## The allocator

mimalloc walks a thread's pages at every so many slow allocations. A setting makes that rare, and none turns it off. To give it
that setting and stop it purging, a replica used to start itself a second time.

jemalloc walks nothing, and gives memory back from threads of its own. It is now the allocator of the whole binary, since choosing
by role would take `unsafe`. It costs a minute's build, and `make`. No difference in speed showed above the noise: six simulated runs
took 2.55 and 1.58 s against 2.49 and 1.76. A short storm peaked at 329 and 332 MiB against 312 to 319.

## A bound that noise cannot touch

`cargo test --release -p tollgate-rules --test work -- --nocapture` plays every kind of act with the largest inputs, among a million
games, with 100,000 more on each of four answers, and across restarts. It counts what every one of those checks allocates, frees and
reads. It then runs again at a tenth of the size under Callgrind, for a sample of each kind.

| The worst | Instructions | Allocated | Rows read |
|---|--:|--:|--:|
| Checks before the log, with one signature | 473,000 | 4 KB | 0 |
| Claim of one piece | 33,000 | 29 KB | 1 |
| Last piece of the longest claim | 291,000 | 415 KB | 1 |
| Challenge | 20,000 | 57 KB | 2 |
| Dissection | 76,000 | 20 KB | 3 |
| Pick | 15,000 | 230 KB | 0 |
| Proof | 52,000 | 4 KB | 0 |
| Proof that overturns an answer with 100,000 games (10,000 for the instructions) | 23,000 | 3 KB | 0 |
| Contradiction of such an answer, after a restart | 38,000 | 190 KB | 3 |
| **Allowed** | 1,000,000 | 256 KiB; a last piece 512 | 8 |

[A later case](dispute-memory.md#eight-rows-whatever-the-arity) adds a scattered dispute that is not in memory. It does not see the real store, the real allocator or the batch's own signature, and its proofs are the toy model's. One term still
grows: a dispute's list of pages is read or doubled whole, at about 2 bytes a game. A million bonded challengers of one answer would
make that 2 MB.

## The measure in a run

| Option | Why not |
|---|---|
| Every reading as it is | Fails most large runs here, for the causes above |
| Count instructions | Virtual machines rarely have the counters |
| Leave out laps that had a page fault | Hides a check that touches too much memory, and misses interrupts |
| A percentile | Hides a check that is slow for one rare input, which is what the promise is about |
| Time it again, or ask what a majority of peers took | Built, and [found weaker](../runs/second-check.md): it excuses a stall of our own that is rare, or on one replica |
| **A strobe** | Chosen, though it has a cost; [later made an option](#the-strobe-became-an-option) |

Each checking thread has the kernel's profiling timer interrupt it after every 250 us of its time. A check counts for the least of
its reading and one period more than it had strobes. It took three tries to say which strobes.

1. *All of them.* That is a strict upper bound, since a stopped processor takes one strobe however many it missed. But when the host
   makes every interrupt slow, strobes follow one another with no work between. Two of nine runs failed, with 2.8 and 3.5 ms.
2. *Those that come on time*, within 50 us. Three of four runs failed, with 1.2 to 2.8 ms. Strobes are punctual inside the kernel's
   handling of interrupts, and these runs shared the disk's core.
3. *Those that come on time, and do not find the kernel in that handler.* Later, nor on its way back from an interrupt, where a
   thread is preempted. System calls and page faults still count.

The first build of the third had a bug: the library's parser refused some samples, so threads fell back on the clock alone.
`storm-faults` then failed on four replicas, with 1.0 to 1.9 ms, as it first had. A test now takes the strobe round its buffer.

**It can fail.** Stalls were planted in `smoke.json`, each only once in the run. Without one, the slowest check was 271 us.

| Planted | Slowest check, us | The run |
|---|--:|---|
| 1.5 ms of spinning in the rules, on every replica | 1,535 | Failed |
| 1.2 ms, on one replica | 1,237 | Failed |
| 1.5 ms before the log, on one replica | 1,697 | Failed |
| One slow system call, on one replica | 4,223 | Failed |
| Filling 32 MiB, on one replica | 22,000 | Failed |
| Filling 4 MiB, on one replica | 700 | Passed, and rightly: the clock alone read 700 too |

**What it gives up.**

- A stall of ours loses a period for each strobe that is late, or in an interrupt. In a C loop at load 64, stalls of 1.1 ms were caught 995
  times in 1,000, and those of 1.5 and 2.5 ms every time. A reviewer found page faults and blocking reads to make strobes late as well:
  1.1 ms of them was [caught](../runs/third-check.md) 41 to 94% of the time, 1.5 ms 94 to 100%, and 2 ms always. **So this is not quite as strict as the bare clock.**
- A host that crawls while its strobes stay punctual still counts against us. Three runs below came to exactly 1,000 us.
- A strobe costs 15 us in this VM, and each switch of threads 8 us more. Sampling two replicas of five from outside, in a short storm,
  added about 0.6 s to a follower's 9.3 s, and 30% to its two checking pools. A finer strobe would cost more.
- It needs root or `CAP_PERFMON`, and the kernel's symbols to know an interrupt. Without them the measure is only stricter, and the
  replica's log says when it has no strobe. The clock alone is always reported too, as `longest_reading_us`.

## The large runs

Each ran on 8 cores for replicas and parties together, the disk's among them, at load averages of 40 to 350. That is far harsher than
the usual layout. The first three kept a log of their long readings.

| Run | Code | Slowest check, us | By the clock | Result |
|---|---|--:|--:|---|
| `storm-faults`, with its history | Third rule | 883 | 17,478 | Passed |
| `siege` | The same | 750 | 28,264 | Passed |
| `flood` | The same | 4,238 | 10,950 | **Failed**, on fresh pages |
| `storm-faults`, with its history | And the last piece | 1,000 | 7,123 | Passed |
| `flood` | And the digest | 1,000 | 3,576 | **Failed** otherwise: starved servers left 35 purchases undelivered |
| `storm-faults`, with its history | The same | 1,221 | 8,402 | **Failed**, on one replica; the cause is unknown |
| `siege` | The same | 941 | 4,285 | Passed |

The judge's own benchmark was run once with 80,000 answers of 50 games each, on two cores a replica. Its parties stopped on a retried move
before the end. By then each replica had applied 19 million acts, with slowest checks of 441 to 1,000 us, and 2.7 to 12.9 ms by the clock.
A full `market` on separate virtual machines, with the third rule, **failed** with 1,250 us, of a cause that is unknown.

So the work of a check is bounded, and the only causes of ours known to be left were fresh pages and a huge dispute's list of pages.
**A large run on a contended host can still fail.**
The limit and the strobe's slack were left as they were.

## The strobe became an option

Two things showed once the storm was quick. Short storms on an EPYC whose host was a little contended, taking turns:

| | Verdict p99 | Runs that failed the 1 ms |
|---|---|---|
| With the strobe | 1.09, 1.09, 1.11, 1.14, 1.14 s | 4 of 21, counting other variants: 1,029 to 2,593 us |
| Without, and every reading as it is | 0.91, 0.91, 0.94, 0.97, 1.00 s | 0 of 5; the longest read 830 us |

So it cost a sixth of the number that matters most, needed root, and did not keep a host's noise out. Each strobe is an exit to the host, and may
well cause some. The bare clock is no answer either: in a full `storm-faults` one replica read 1,819 us, and the other four at most 715 by then.

No measure that was found is free, sure of a single stall and deaf to the host. So there are two, and [the third check](../runs/third-check.md) says how strict each is.

- **Always:** a long reading is timed again, or counts for what a majority took. `check-readings` fails a history in which three replicas have any.
- **With `--profile-checks`:** the strobe as well, so that one stall on one replica counts. That is for audits.

The benchmarks use the first, and give the bare clock beside it.

## A reserve of touched pages

[The fourth check](../runs/fourth-check.md#the-1-ms) failed the 1 ms in many runs on new machines, and suspected the first touch of a page. Everything below was
*measured* on virtual machines of eight cores, with five replicas and the parties on one.

**The cause.** A throwaway build asked `getrusage` for the thread's faults at every reading of the stopwatch, and sampled their addresses. In four short storms
on new machines, 33 readings were over 1 ms, of up to 7.5 ms. **All 33 had a fault in them**, though at most a quarter of readings did.

**The design.** jemalloc hands out freed pages before it asks for new ones. So a thread that checks allocates some memory, touches it and frees it. That needs no
`unsafe`. Faults inside checks, on five replicas together, in a short `storm-faults` with a backlog of 100,000, one run each:

| Tried | Faults | What was left |
|---|--:|---|
| Nothing | 61,900 | |
| 4 MiB in pieces of 1 MiB, every 5 ms | 55,400 | jemalloc will not split a freed run for a request of under 1/64 of it |
| And `lg_extent_max_active_fit:64` | 13,700 | See below |
| And no decay; or an arena for each thread and 16 MiB; or all three | 14,900; 11,900; 15,200 | Wrong guesses. No decay also cost 50 to 65 MiB |
| `disable_large_size_classes:false` in their place | 1,860 | The allocator's own record of each run of pages |
| Or `cache_oblivious:false` | 1,800 | The same. Not taken: it would align all weights alike in the caches |
| Pieces of 40 KiB, so that records are freed too | 6,800 | They were never joined again: jemalloc shifts a size by that setting, and 64 is too far |
| And `lg_extent_max_active_fit:32` | 260 | Runs of pages begun before the first refill, and the program's code |
| The same every 20 ms; or in pieces of 16 KiB | 500; 300 | |
| **Filled at the start and before any job; the program and stacks touched** | **100** | Records in a burst, and first uses of a size |
| The same with the 8 arenas that two cores get | 280 | |

The 13,700 were jemalloc's rounding. It took 1.25 MiB for each piece of 1 MiB and a page, and put the rest among the freed pages, untouched.

| Not built | Why |
|---|---|
| An arena whose hooks hand out touched memory | Much `unsafe`, and it could never give memory back without taking the faults again |
| `mlockall` | A new mapping would be filled whole inside the check that caused it, and it needs a privilege |
| Touching all of the machine's memory first | It is not ours |

The rules' thread fills 5.5 MiB if 4 ms have passed, before a job or a batch. A thread for signatures fills 1.75 MiB if 100 ms have. In full runs, one each:

| Faults inside checks | `smoke` | `storm-faults` | `siege` | `cold-crowd` |
|---|--:|--:|--:|--:|
| Before | 732 | 135,603 | 66,765 | 75,621 |
| After | 18 | 99 | 66 | 298 |

Four more runs of `storm-faults` had 163 to 202, and four with a period of 12 ms had 316 to 682. **So it is few, and not none.**

**What moved, and where.** The faults are still taken, on the same thread, but outside the stopwatch. A refill is the same work whatever the next check is, and no act can
make it larger or shorten its period. A batch can still wait some milliseconds behind one. That is latency, and is not in the 1 ms. The measure and the checker are unchanged.

**On new machines.** Each run had a machine that had run nothing, and its history was checked. The builds differ by this change.

| Runs that failed the 1 ms | Before | Longest reading, us | After | Longest reading, us |
|---|--:|--:|--:|--:|
| `smoke` | 0 of 3 | 184 to 315 | 0 of 3 | 118 to 328 |
| `cold-crowd` | **3 of 3** | 4,689 to 6,009 | 0 of 3 | 195 to 509 |
| `siege` | **5 of 5** | 4,426 to 6,028 | 0 of 5 | 263 to 2,269 |
| `storm-faults` | **5 of 5** | 4,863 to 6,520 | **2 of 5** | 985 to 3,201 |

**The two that still failed** did so on `check-readings`. In one, three replicas read 2,483, 2,486 and 2,488 us, which looks like one stop of the whole machine. Those runs
counted no faults, so eight more of `storm-faults` did, on new machines and without a history. They had 31 readings over 1 ms, of up to 8 ms, and **none had a fault**. Beside them a C loop
of fixed arithmetic, at idle priority, was billed 1.4 to 7.2 ms five times. So these machines bill such times to code that does nothing, and that is the likeliest cause. No single
reading was traced to it. **A long run on a shared host can still fail.**

With `--profile-checks`, two runs of each of the three large workloads, again each on a new machine: **3 of 6 failed before, with 1,404 to 5,073 us, and 0 of 6 after**, with at most 750.
That later build had other changes too.

**The cost.** A replica's peak is 38 MiB higher in `smoke` and 37 in a storm. Much of that is the program, whose pages replicas on one machine share. In a storm of 8,000 answers with no
backlog, builds took turns on each machine. These are means:

| | Runs | Verdict p99, s | The busiest replica's CPU, s |
|---|--:|--:|--:|
| Before; after | 24 each | 1.52; 1.59 | 5.24; 5.44 |
| On other machines: before; after | 30 each | 1.51; 1.52 | 5.25; 5.32 |
| There, with a period of 12 ms; with no refills | 30 each | 1.49; 1.54 | 5.22; 5.25 |

So it costs between nothing and 4%. The settings are the whole binary's, and the parties' processor time did not change.

The first test of this passed with either setting taken away, so it was replaced. The present one takes 2 faults in 16,384 pages, 583 if the fit is 64, and 16,193 with the default fit.
It does not notice `disable_large_size_classes`, which was measured only with the pieces of 1 MiB. Whole games in `cargo bench -p tollgate-judge -- moves` peaked at 687 to 734 MiB, in one run on a busy machine.

## The storm on machines of two cores

`storm.json`, with each replica on a virtual machine of two cores, [failed `check-readings`](../runs/fifth-check.md#the-1-ms) every time, mostly with 6 to 16 ms on all five
replicas. That was too regular for chance, and only runs with a backlog did it. The suspects were a cold read of the store, a table that doubles, the reserve
running out, and the kernel's network work. **It was none of them. The host stops a core of a busy machine for about 10 ms, on a beat of 100 ms, and the guest
bills part of that to whichever thread had the core.** Nothing was changed, so such a run still fails.

**The readings.** A throwaway build of `f1732ce` logged every long reading, with the thread's faults, switches and reads of the store in that lap. It ran twice
on new machines, with the leader paused at the peak, and failed both times. The ten replicas had 270 readings over 1 ms, *measured*:

| Of the 270 | |
|---|--:|
| Came while the backlog was being filled, with the machines 61 to 94% busy | 267 |
| Had a page fault, read from the disk, or waited for anything | **0** |
| Were before the log, where there is no store and no state grows | 115 |
| Had their thread preempted | 266 |
| Began in the same 3 ms of every 100, which is another 3 ms on each machine | **224**; at random, 35 |

So the backlog matters because filling it keeps both cores busy for over a minute. Its size does not: the readings began with the first few hundred entries.

**The profile.** In one of the runs, `perf` sampled both cores every 500 us. Its 162 long readings were billed 688 ms, which should have made 1,376 samples. They had 208, and
only 18 in `handle_softirqs`, where network work is done. In 142, a sample found the thread returning from the other core's call to reschedule, a median of 9.7 ms into the lap.
The commonest lap has no sample before that one. So the core was not even taking its timer's interrupts.

**A control at the same time.** Beside each replica, a C loop timed 50 us of fixed arithmetic, at ordinary priority, for a tenth of a core.

| While the backlog was filled | Seconds timed | Readings over 1 ms | In each such second | Longest, us |
|---|--:|--:|--:|--:|
| Checks | 338 | 267 | 0.79 | 11,014 |
| The loop | 71 | 48 | 0.68 | 8,571 |

Of the loop's 61 in the whole runs, 33 began in the replica's own 3 ms. It would have failed `check-readings` too, in both runs.

**Why a stop is billed.** Linux takes the time that a host steals off a thread's clock. But the host reports it only when the core runs again. If the other core wakes a thread onto the
stopped one before then, it brings that core's accounts up to date, and the stop so far goes on the bill. That is our reading of `update_rq_clock_task`, and it was tried with no
replica running. The loop had one core, for 10 s on each of the ten machines:

| The other core | Stops of over 5 ms | Readings over 1 ms | The same two, beside synced writes to the disk |
|---|--:|--:|--:|
| Is idle | 0 | 0 | 0; 0 |
| Sleeps, and wakes a thread on the loop's core every 2 ms | 0 | 2 | 0; 6 |
| Spins | 20 | 1 | 28; 10 |
| Spins, and wakes that thread | 17 | 17, of up to 37.7 ms | 36; 24 |

It takes two busy cores to be stopped, and wake-ups get far more of the stops billed. The beat is that of Linux's default quota for a group of processes, so the host probably holds a machine, with its devices,
to two cores' worth. The host cannot be seen from inside, so that is a guess.

**A prediction.** If so, a replica on two cores of a machine that has four should not be stopped. Each of these ran once, on new machines, with the same build, fault and loop:

| Replicas | Time stolen | Readings over 1 ms | `slowest_check_us`; `longest_reading_us` | The run |
|---|--:|--:|--:|---|
| On machines of two cores: the first run above | 0.1 to 6.9% | 108 | 495; 10,091 | **Failed** |
| The second, under `perf` | 2.1 to 4.2% | 162 | 494; 11,014 | **Failed** |
| Held to two cores of four | 0.0% | 0 | 418; 883 | Passed |
| The same, on other machines | 0.0 to 0.6% | 3, all on one replica | 459; 1,147 | Passed |
| On machines of two cores, with `--profile-checks` | 1.8 to 3.8% | 167 | 1,000; 18,640 | Passed, with nothing to spare |

The spare cores also took other work, such as the network's, so these two passes do not tell the causes apart as the profile does. They do show that the same checks, on the same
two million answers, are quick. The three readings there had no fault and no beat, and the loop on that machine read 1,509 us.

| Not done | Why |
|---|---|
| Leave out a lap in which the thread was preempted | A slow check of our own is the likeliest to be preempted |
| Start the measure after the backlog is filled | Those claims are checks too |
| Hold a replica below its cores | It would cost capacity everywhere, to suit one kind of host |

To time checks on such a host, give the machine a core or two more than the replica uses, or profile them.

## Just after a start

[The sixth check](../runs/sixth-check.md#the-five-failures) had two failures on a replica that was replaying its log. They looked alike, and are not. **The one after a power cut
is very likely ours.** The one after a wipe shows no cost of ours. A throwaway build of `e6ace2b` logged every reading that was over 200 us, or had a fault or a read
from the disk in it. The figures are *measured*.

**After a power cut, the first claim reads a whole filter from the disk.** Three clusters of separate machines ran `long-storm`, two of them profiled. Each lost its power three times,
and was killed twice with its page cache left warm. One failed as before: `check-time`, 1,002 us, on one replica. That check was a claim, in the first 5 ms of the replay. It had no fault,
and made one read of the index by id, which fetched 152 KiB from the disk. Each replica did the same at each of the two later cuts.

| Checks that read from the disk | Number | Median, us | Longest, us |
|---|--:|--:|--:|
| That claim, after those cuts | 30 | 384 | 1,002, 937, 866 |
| Of 32 KiB or less, in any run of this section | 196 | 151 | 436 |
| In the first 3 s of the 30 starts after a kill | 0 | | |

Six of the replicas were then restarted 24 times each. With the page cache dropped, 104 checks in 48 starts read from the disk, and took up to 564 us. With it warm there were none, and
none with it dropped but the store's files read beforehand. On three replicas `perf` showed the read: one `pread` of 157 to 182 KB, at the end of the index's oldest file.

The rest is our reading of `lsm-tree`. A file that is written to the first level has its filter in one block, and `os/tuning.rs` pins that. Its comment says that random keys do not sink, but a file
that overlaps nothing below it is moved down as it is. At the next start it is no longer in the first level, so its filter is not loaded until a claim needs it. The test of work counts that as one row.

**The fix** pins that table's filters at every level. Only filters that are in one block get pinned, so it loads at the start just those that were pinned before it. To partition the first
level's filters too would cost every claim more lookups, and was not built. A test shows the filter loaded at a start. A store that exists keeps its options. In [the seventh check](../runs/seventh-check.md#after-a-power-cut) the run that had shown it passed, and the filter was no longer read. **But another run failed after its power cut**, probably for other cold reads. The 1,126 us itself was not logged, but it came at the same point, after a cut at the same time of the same workload.

**After a wipe, a long reading has no second opinion.** `peak-faults` ran three times on each of 16 new machines of eight cores. Half of them dropped their page cache whenever a replica died.
**Ten of the 48 runs failed**: seven on `check-time` and five on `check-readings`, two of them on both.

| | Seconds timed | Readings with a fault | That read the disk | Over 1 ms | Of those, with a fault; with a read from the disk |
|---|--:|--:|--:|--:|--:|
| The first 3 s of 336 restarts | 141 | 7,120 | 154 | 14 | 1; 0 |
| All other times | 724 | 6,876 | 127 | 72 | 0; 0 |

One machine, from which the host took 151 s, had 4 of the 14 and 42 of the 72. Faults are five times as common just after a start, but such a reading's median is 52 us. One was 5,479 us, and did not count.

All seven failures of `check-time`, of 1,091 to 3,131 us, were claims on a replica that was replaying the backlog from nothing. **None had a fault, read from the disk or waited**, and none spent over 24 us in the store. Six
had their thread preempted. In six, no replica had read over 200 us for the same entry; in the seventh, 542. Long readings are commoner in that replay, with 10 in 40 s against 23 in 446 s when the same entries were new. It falls at the
storm's peak, so they are probably [stops that get billed](#the-storm-on-machines-of-two-cores), but no profile or control was run. They fail a run because the peers have restarted and forgotten their own readings, so nothing outvotes them.
Keeping those readings across a restart would mend that. It would change the measure, and was not done.

## A cold disk

With the filter mended, [the seventh check](../runs/seventh-check.md#after-a-power-cut) still had checks of up to 1.5 ms after a power cut, in the starts that read most from the disk. An act may read eight rows, and each
may be a wait. The trial above had already shown what ends those reads: having read the store's files beforehand. So a replica now does that at its start, newest first and for at most a second, leaving out tokens and proofs.

| Not chosen | Why |
|---|---|
| Stop the kernel reading ahead | Tried from outside, and no quicker. The store has no way to ask for it either |
| Read every file | Fourteen million answers are 5 GB, and a restart may take 5 s |
| Fetch an entry's rows before its checks are timed | The rules would have to say beforehand what they will read, and the wait would only move out of the measure |

**It is no bound.** A state that takes over a second to read stays partly cold, and the kernel may drop a page at any time. [The repeat](../runs/seventh-check.md#the-repeat) has what it did.
