# T5: checks that could not fail, and tests that CI never ran

Fixed. CI runs [all four long fault tests](#all-four-in-ci). The ticker's longest search is run by hand.

**Found by** the first survey's review of the fault tests, and its reading of the project's own records.

**How it showed.** By reading. `guaranteed-batch` looked for a refusal that the judge no longer sends. `load` printed its longest freeze of log time, and held it to nothing.
`sim` had excuses that it did not need, and lacked the faults behind W1 to W4. CI ran no ignored test.

## Real runs

| Check | The rule | A planted fault |
|---|---|---|
| `guaranteed-batch` | Log time passes over a waiting move or challenge only as fast as its process's others are served: 32 KiB a tick, which is 800 moves a second by default, and a tick for each batch ahead. A response window, or at most 3 s, is allowed for the way there and back | Every replica stopped reading batches for 5 s, and kept its clock going. Nobody forfeited. The run failed: "waited 4972 ms of log time, for 63 ms of service" |
| A freeze | `load` fails a run in which log time took over `max_freeze_s` to gain a second. That is 5 s, or 10 with faults, plus the time for which parties are silenced | The ticker stood still for 5 s: "log time took 6.7 s to gain one, and may take 5" |

The two surges get 2 s more, since the README already gave 6 s for a surge. The default tests get 20 s, since they share their machine.
On four cores of a host at a load of 80 to 130, `smoke.json`, `every-fault.json` and `flood.json` kept both rules, with freezes of 2.0, 3.2 and 2.0 s. The other workloads have not been run under them.

A history names processes and not connections, so one party can hide behind the service of another in its process. A client that is itself stopped for a whole window, by no fault of the workload's, can fail a sound judge. [The violation then says so](#an-independent-review).

Tests: check `a_move_that_waits_for_seconds_of_log_time_is_caught`, which was an expected failure, and `a_move_may_wait_behind_its_partys_own`; tollgate `a_run_in_which_log_time_freezes_for_too_long_fails`.

## The simulator's excuses

| It let through | Now |
|---|---|
| Any forfeit or missed lie, once a party's cut-offs over the whole run had passed the allowance | Only cut-offs since that answer's claim excuse one |
| Any freeze, while any replica was under any fault | The bound holds while three sound replicas can talk, none is slow, and no link has just changed |
| A lie that a watcher in a timed run never found | Not in a siege, nor with ample stake and two cores |
| One purchase that paid for two answers, or for one that its buyer was told was refunded | Checked with the books |

No run of the default tests needed any of them. A restarted gateway now also asks for a stream only if it did the first time.

## New kinds of run

No seed has one of these unless `--kind` asks for it, so the other kinds' faults are as they were. `sim` already had one-way partitions, and `links` loses large messages between replicas.

| Kind | What happens |
|---|---|
| `hangs` | For 24 s a replica's disk hangs, or nobody can call it, or parties' large batches to up to four replicas are lost |
| `reads` | Up to four replicas take 8 to 16 s over every query, or all five over transcripts. The server restarts meanwhile |
| `steered` | Two orders in three are steered by arbitrary words, in a run of another kind |
| `restores` | The operator takes a backup in the midst of trade. All five disks are lost, and one is restored. Parties run on, and start again when they hear of the epoch. All that was known when the backup began must survive |

Four planted patches take the fixes out. These runs had the same changes behind a switch, from seed 0:

| Bug | Patch | Caught |
|---|---|---|
| W1 | `deaf-leader-runs-the-clock` | `hangs`, seed 37: an honest watcher lost by timeout |
| W2 | `late-work-goes-no-other-way` | `hangs`, seed 11: an honest server did |
| W3 | `hung-follower-looks-well` | `hangs`, when that had only hung disks, seed 12: a watcher did. It takes out W2's fix too, which covered for W3's in 12 runs |
| W4 | `slow-query-is-given-up` | `reads`, seed 0: the server did |

Fresh seeds from 880000000 found one failure, [C14](bug-C14-flooders-backlog.md), in 980 runs of every kind but `overload`.
At `551bab3`, 11,500 more from seed 890001000 had one: a [missed pace](bug-L4-journal-rot.md#the-only-holder), by 20 ms. The seed chose the kind of 7,750, and 750 each were `links`, `hangs`, `restores`, `steered` and `reads`.
At `b2f13244`, 750 from seed 890201000 had nine, all from [the first fix of W27](bug-W27-two-audits.md).

A simulated replica has one thread. So a hung disk stops its flushes and not its pings, which is milder than W3 was. The simulator still has no door, so it does not cover attendance or W24.

## CI

It now runs the six longer searches of the rejoin model, which take about 21 minutes of processor time on up to eight threads each. It also runs `bedlam`, a random test of every kind of act, and 84 runs of the new kinds.

The ticker's longer search has one thread, and had not ended after two minutes of processor time, so it is left out. So were four fault tests with real processes, [two of which it now runs](#the-four-long-fault-tests).

## An independent review

**`guaranteed-batch` could fail CI by chance.** A stop of one client for 2 s was enough, where the default tests had survived one of 5 s. A history cannot tell that from a slow judge.
So the violation now ends "the machine's own stops could explain that" if all late batches are one client's or all went to one replica, and none is later than the allowance covers.
`load` and `check` still fail on it. The default tests excuse only that. They still catch a longer wait, and one that several clients have at several replicas. The planted stall was not run again.
check `late_moves_are_put_in_doubt_only_if_a_brief_stop_of_one_process_would_explain_them`.

The simulator's checks were read against their old forms, and each excuses no more than before. So were the promise check's. Its `money` has a range in place of a figure only when a seat was lost, and `deadlines` only gains a rule.

The twelve tests of `load` ran once with about 20 runnable threads for each core. None of the new rules failed one, and the longest freeze in three reports was 5.5 s. Those three failed on `smoke.json`'s old limit of 28 s, since a starved judge
slows its clock. They passed on four cores of their own. The longer searches of the rejoin model have only properties that must always hold, and no clock, so chance cannot fail them.

## The four long fault tests

Each was run on four cores of a host at a load average of 90 to 250. The two workloads shared theirs with the test of flipped bits in all but their first run.

| Test | Passed | Took, s | In CI |
|---|--:|--:|---|
| `every_lie_is_overturned_against_every_play` | 8 of 8 | 36 to 43 | Yes. It has no fault, so an honest party must be held up for 4 s of log time to lose. `smoke.json` allows 5, and runs beside other tests |
| `replicas_rejoin_in_a_flood` | 8 of 8 | 51 to 80 | Yes. It waits only for conditions, for 60 s each, and the whole of it took about that long. A late move in it is no failure |
| `every_promise_holds_through_every_kind_of_fault` | 8 of 8 | 63 to 73 | No. Its faults take 6 s of a server's allowance of 8, so a slow restart can put a sound run outside the promise |
| `a_flipped_bit_in_any_file` | See below | 930 | No. It restarts a replica some 200 times while the state grows, so the slower the machine is, the more each step has to do |

CI runs the two after all other tests, one at a time. A host that stops one process for long enough could still fail either, as it could the default tests.

**`a_flipped_bit_in_any_file` could not pass.** Its last file was the empty one that marks a disk's birth, which the test's own restore deletes, so it panicked on reading that. Every flip before it had stopped the replica or done no harm.
It now leaves out empty files, in which it never flipped a bit. It has not been run to its end since. An earlier run is void, since the program was rebuilt under it with another format.
An independent review read that change, and found the test as strict. `rot` already passed over a file with no byte but zeros, and the sizes are taken from a stopped replica, so they are those of the copy that is restored. The same bits are flipped, and no assertion changed.

## All four in CI

A later try of `a_flipped_bit_in_any_file` was ended after eight minutes on a busy host. By then each restart fetched a state of 113 MB, which the traffic had kept growing.
The files are now shared out by a hash of their paths among 16 new judges, four at a time. The flips, the traffic and the assertions are the same. It then ran to its end for the first time, in 303 s at a load average of 200 to 300.
An independent review found each flip as strict. But a file whose name differs from one judge to the next may be left out of a run.

`every_promise_holds_through_every_kind_of_fault` is unchanged. CI gives it the machine to itself.

Tests: tollgate `each_long_fault_test_that_ci_names_exists`, since a name that matches nothing would pass, and `ci_runs_every_ignored_fault_test`.
