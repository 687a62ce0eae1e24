# T1: the rule on clock readings fails sound runs

Partly fixed. The rule is as strict as it ever was. It can still fail a sound run. [A second design](#a-second-design) took most of the machine's stops out of the readings, and was undone.

**Found by** the first survey's review of the fault tests, and its reading of the project's own records.

**How it showed.** It failed 4 of 21 runs. Over all 21, 491 checks were slow where the control predicted 476. The default tests had been told to ignore it.

**The cause.** The rule takes the control's count, which is usually under 5, as exact. And p99.99 of a short process is its longest reading, so one stop of the host fails the run.
The clock is already the thread's own processor time. A guest [bills part of a stop](../decisions/slow-checks.md#the-storm-on-machines-of-two-cores) to whichever thread had the core.

## A replacement that was weaker

The first replacement failed a long run only if chance gave its counts less than once in 100,000, and applied p99.99 only to 50,000 checks. An independent review found it weaker:
one long run passed 16 stalls that did not repeat, where five had failed it. And it still failed short runs on a busy host, one in six at ten stops a second (calculated). Both relaxations are undone.

## Why no rule is both as strict and free of false alarms

Take one run with five stalls of the judge's, each in another check and on one replica, and one in which the host stops five checks and no lap of the control. Their histories are the same.
On a host that stops about once in each 5 s of checks, and in a run with 17 s of each, the second happens about once in a hundred sound runs (calculated). So a rule must miss the first or fail the second, unless it measures something else.

| Another measure | Why not |
|---|---|
| Time the same check again | A stall that does not repeat is gone by then. For one that does, the five replicas already are the repeats |
| Count the thread's instructions | Our virtual machines have no such counter: `perf_event_open` gives `ENOENT` |
| Leave out a lap that was preempted | A slow check is the likeliest to be preempted |
| Keep only laps with a page fault | It misses the allocator and the kernel's other work, which the old rule caught |
| Count a timer's signals in each lap, since a stopped core takes none | Signals also merge while the kernel works for the check. [The second design](#a-second-design) tells those apart |

## The rule now

[`load` and `check`](../../testing/load/README.md#the-clock) fail every run that the first rule failed. They also keep what the replacement added:

- One check that is slow in four processes fails any run. A spin of 1.5 ms in one check of `smoke.json` did: "check 0 of entry 150 was slow in 5 processes".
- p99.99 is also taken over all processes together, and `check` pools a set of runs.

A violation that chance gives more than once in a billion runs ends "the machine's own stops could explain that". It still fails the run.
The default tests excuse only those, and only while there are fewer than 100 slow checks and 16 more for each slow control. A run of theirs with no slow control now fails at about 30 slow checks, where it took 100.

**Tests.** check `five_stalls_that_do_not_repeat_are_caught_in_one_long_run` was an expected failure, and passes. So do `one_stall_in_a_short_run_is_caught` and load `five_stalls_fail_a_run_of_any_length`.
The two tests that showed the replacement passing sound runs now show that such runs are marked: `stops_of_the_machine_are_not_taken` and `a_machine_that_stops_checks_and_control_alike`.

**What it cost.** A thread-local counter for each check, and a field in `/v1/status`. About one sound run in five still failed on a busy host.

**An independent review** compared both rules with `b373414`'s. Every run that failed then fails now, and the default tests excuse less than they did. The tests that changed assert on the marking where they had asserted a pass, so none is weaker.

**What is left.** `a_short_run_on_a_busy_machine_is_not_failed` is still an expected failure. The odds assume that stops come independently, and a host that stops in bursts is marked less often than it should be.

## A second design

The two histories are the same only in what was recorded. So a C loop timed laps of 100 us for four minutes, and recorded all that the kernel says of each. It shared two cores with threads that woke each other,
and one of those cores takes the disk's interrupts. One lap in a hundred was a planted loop of 1.1 ms. The laps had 63 readings over 1 ms in 192 s. A second copy had a timer too, and 84 in 164 s.

| What might mark a stop | Of the false readings | Of the planted loops |
|---|---|---|
| Time stolen in the lap: its wall time, less its bill and its wait for a core | Only 39 of 63 had 50 us | 71 of 17,797 had too |
| The thread was preempted | 63 of 63 | Not counted. A long lap invites it |
| A timer's signal came late, with no system call or page fault to explain it | 81 of 84 read under 1 ms without the late part | 0 of 14,488 did |

So no counter tells them apart, and a timer nearly always does. The three readings that were left had several short stops each.

**Why it was undone.** It did not cure the bug. It put a signal handler and `unsafe` code into the judge for the sake of a test, and a late timer could have hidden a real stall. The rest of this section describes it as it was at `a57ae535`.

**The design** is `os/strobe`, which `tollgate judge --discount-stops` turns on, and `load` gives to its replicas. A checking thread sets a timer for 400 us ahead. If the signal finds it in its own code, on the same core, with no page fault since,
then it cannot have been running after the timer fell due. What it was billed for that time, less 50 us, is taken off its clock. No rule of `load` or `check` changed, and neither did a test of theirs.
The control is discounted too, so fewer slow checks are excused by it.

[The first strobe](../decisions/slow-checks.md#the-measure-in-a-run) needed root, and counted only punctual strobes, so a stall in page faults could lose most of its time. This one starts from the whole bill, and takes off nothing where the kernel may have worked for the check.

**It still catches stalls.** A preloaded library planted 21 in each replica of `smoke.json`, in checks and in the control. Each cell is one run, and counts readings over 1 ms.

| 105 stalls, of about | Before | With the discount |
|---|--:|--:|
| 2 ms of arithmetic | 105 | 105 |
| 3 ms in one system call | 105 | 105 |
| 3 ms of page faults | 105 | 105 |

One of each replica's 21 was the library's own mapping of memory. A check that sleeps or waits for a lock is not billed for that, with or without the discount.

**It takes out about four stops in five.** Two builds ran `smoke.json` with a backlog of 150,000, once and at the same time, on four cores beside those waking threads. Both runs passed.

| Readings over 1 ms | Checks | The control | In each second |
|---|--:|--:|--:|
| Before | 30 in 59 s | 23 in 29 s | 0.60 |
| With the discount | 8 in 68 s | 3 in 36 s | 0.11 |

The 11 were not traced. Three earlier runs of each met a quiet host, and had 2 and 1 in all. How many sound runs now fail was not measured.

**Tests.** judge `a_check_is_not_slow_for_a_stop_that_it_is_billed_for` stops a check from a signal's handler, which holds up the strobe as an interrupt would. It fails with no discount.
`a_loop_of_the_checks_own_is_not_discounted`, `nor_is_a_slow_system_call`, `a_check_that_sleeps_is_not_woken` and `only_time_after_the_strobe_fell_due` hold it to the rest. The first failed when punctual strobes were discounted too, and the next two when system calls were. All five passed 50 times running on a busy machine.

**What it cost.** Setting and clearing a timer takes 14 us on our machines. A thread pays about that for each burst of jobs, and a signal for each 0.4 ms of checks. That is in `load`'s figures from now on, and not in a replica that lacks the flag.
It is the judge's first `unsafe` code.

**What is left.**

- Several short stops in one check, or a stop with a page fault or a change of core, still count. So does every stop on a machine that is not Linux on x86-64. The expected failure stands for those.
- A host that delivers a timer late while the core runs on would hide a stall of ours. None of the planted ones met that.
- The slow checks of `storm.json` [on a quiet machine](../runs/benchmarks.md) are not traced. Six runs had 44, against 2 of the control's in two sevenths of the time, which chance gives about once in a thousand.
  So something meets checks more than the control. It may be interrupts, since the control prefers an idle thread, or page faults. The discount takes out the first and keeps the second, so the next such run will tell.

## A lead

Replicas logged eight slow checks and six slow laps of the control in six overloaded runs. None had a page fault. Two of the checks were billed 1.3 and 3.4 ms with under 8 us of wall time after their last load of a row, so the time was carried over from loading.
If a thread is preempted there outside the store, the store's own processor time stays in the reading. The control loads nothing, so that meets only checks, and may be the excess. That is fixed, as [B210](bug-B210-checks-billed-for-the-store.md).

**The excess did not come back.** [Fifteen runs](../runs/failed-workloads.md) on cores of their own had 226 slow checks in 543 s, and 102 slow laps of the control in 206 s: 0.42 a second against 0.49. No slow check had a page fault, and no run failed on its readings.
That host stopped far more often than the quiet one, and could hide an excess as small as the first. Of three later runs, one `surge` did fail on p99.99.
