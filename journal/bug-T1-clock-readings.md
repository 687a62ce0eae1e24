# T1: the rule on clock readings fails sound runs

Open, as a false alarm. The rule is as strict as it ever was, and now says when the machine may be to blame.

**How it showed.** It failed 4 of 21 runs. Over all 21, 491 checks were slow where the control predicted 476. The default tests had been told to ignore it.

**The cause.** The rule takes the control's count, which is usually under 5, as exact. And p99.99 of a short process is its longest reading, so one stop of the host fails the run.
The clock is already the thread's own processor time. A guest [bills part of a stop](slow-checks.md#the-storm-on-machines-of-two-cores) to whichever thread had the core.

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
| Count a timer's signals in each lap, since a stopped core takes none | Signals also merge while the kernel works for the check. Reasoned, not built |

## The rule now

[`load` and `check`](../docs/load.md#the-clock) fail every run that the first rule failed. They also keep what the replacement added:

- One check that is slow in four processes fails any run. A spin of 1.5 ms in one check of `smoke.json` did: "check 0 of entry 150 was slow in 5 processes".
- p99.99 is also taken over all processes together, and `check` pools a set of runs.

A violation that chance gives more than once in a billion runs ends "the machine's own stops could explain that". It still fails the run.
The default tests excuse only those, and only while there are fewer than 100 slow checks and 16 more for each slow control. A run of theirs with no slow control now fails at about 30 slow checks, where it took 100.

**Tests.** check `five_stalls_that_do_not_repeat_are_caught_in_one_long_run` was an expected failure, and passes. So do `one_stall_in_a_short_run_is_caught` and load `five_stalls_fail_a_run_of_any_length`.
The two tests that showed the replacement passing sound runs now show that such runs are marked: `stops_of_the_machine_are_not_taken` and `a_machine_that_stops_checks_and_control_alike`.

**What it cost.** A thread-local counter for each check, and a field in `/v1/status`. About one sound run in five fails on a busy host, as at first.

**An independent review** compared both rules with `b373414`'s. Every run that failed then fails now, and the default tests excuse less than they did. The tests that changed assert on the marking where they had asserted a pass, so none is weaker.

**What is left.** `a_short_run_on_a_busy_machine_is_not_failed` is still an expected failure. The odds assume that stops come independently, and a host that stops in bursts is marked less often than it should be.
