# T1: the rule on clock readings failed sound runs

**How it showed.** It failed 4 of 21 runs. Over all 21, 491 checks were slow where the control predicted 476. The default tests had been told to ignore it.

**The cause.** The rule took the control's count, which is usually under 5, as exact. And p99.99 of a short process is its longest reading, so one stop of the host failed the run.

**The fix.** [The new rules](../docs/load.md#the-clock), in `load` and in `check`. The default tests heed them [in part](#an-independent-review). At the 0.37 stops a second that were measured, counts fail a sound run
less than once in 10,000, where they failed up to one in four (calculated, and held by `a_machine_that_stops_checks_and_control_alike`).

| A real stall | Before | Now |
|---|---|---|
| One check in the log, slow wherever it runs | Caught in a short run; often missed in a long one | Caught in any run, if four processes make it |
| Five in a short run | Caught | Caught |
| One in a short run | Caught, as was every stop of the host | Caught by a set of about 18 such runs, or of five if their checks take under a second in all |
| Five in a long run on a quiet host | Caught | Caught by a set of four; one run needs 17 |

The last two rows are for a control that had as much time as the checks. **A single run is weaker in the last two rows**, since it cannot tell them from the host.

**Tests.** `a_machine_that_stops_checks_and_control_alike` and `stops_of_the_machine_are_not_taken` failed under the old rule. The rows above are planted as counts in
`one_check_that_is_slow_wherever_it_runs`, `slow_checks_are_caught_from_five_on` and `stalls_that_do_not_repeat`.

A spin of 1.5 ms was also planted in one check of `smoke.json`. On every replica, it failed the run: "check 0 of entry 150 was slow in 5 processes". On one replica, each of five runs
passed, and so did the five together, since each had 0.38 s of checks. The same five histories passed when each was given three times, and failed when each was given four times.
With nothing planted, the 11 default tests of `load` passed on 4 cores of a machine at a load of 145 to 245 (one run).

**What it cost.** A thread-local counter for each check, and a new field in `/v1/status`.

**What is left.** The odds assume that stops come independently. A host that stops in bursts fails more sound runs than they say.

## An independent review

**The fix is partial**, in two ways. Each has an expected failure.

- One run is weaker than before against a stall that does not repeat, and nothing pools runs unless somebody gives them to `check`: `five_stalls_that_do_not_repeat_are_caught_in_one_long_run`.
- The rule for short runs is the old one, and is safe only at 0.37 stops a second: `a_short_run_on_a_busy_machine_is_not_failed`. Six runs of `smoke.json` and three of `lost-server.json`, on a host
  at a load of 20 to 70, all passed. But they had 26 slow checks in 10.5 s, and 26 slow controls in 9.9 s. An earlier flood on that host had 419 in 44 s.

| Stops a second | 0.37 | 1 | 2.5 | 4 | 10 |
|---|--:|--:|--:|--:|--:|
| Sound runs of `smoke.json` that fail (calculated) | 1 in a million | 1 in 10,000 | 1 in 180 | 1 in 35 | 1 in 6 |

The new p99.99 of all processes together has no control at all. `lost-server.json` fails it at 22 slow checks, and had up to 8.

The default tests make about ten runs, so they would have failed now and then. They now excuse the counts and percentiles while there are fewer than 100 slow checks, and 16 more for each slow control.
A check that is slow in four processes always fails them. That is stricter than before the fix, when they ignored the clock. The rules of `load` and `check` are unchanged.
