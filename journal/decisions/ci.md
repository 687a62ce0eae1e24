# CI's stages run side by side

Current.

## The problem

`.ci/run` took 35 to 70 minutes, and printed no times. It ran 88 test programs one after another, and each waited for its slowest test. The lints, the model searches, four long fault tests and the ARM build came before or after them. The goal was 15 minutes on 32 cores, with no test, limit or seed changed.

## The floor

A whole run needs about 23,200 s of processor, which is 12.1 minutes of 32 cores. So the work is to keep every core busy without starving a test that has deadlines.

| Stage | Cores | Seconds | Seconds of processor |
|---|--:|--:|--:|
| The build | 32 | 227 | 5,469 |
| Installs, clippy, the fuzz check, ARM and the other lints | Beside the build | 166 | 1,449 |
| The four long fault tests, and then `workloads` | 8 | 324 + 177 | 2,194 |
| `processes` | 9 | 453 | 3,421 |
| `libraries` | 12 | 436 | 3,883 |
| `rules` | 3 | 479 | 1,056 |
| `simulations` | Idle time of 24 | 632 | 2,568 |
| The model searches | Idle time of 24 | 701 | 2,596 |
| The count of instructions | Shared | 699 | 562 |

That is the third run below. Profiles of a simulation, a model search and the gateway's tests were flat, so no one fix makes them cheap. The gateway's tests spend about half of their time in the kernel.

## The runs

Each was a fresh checkout on a new machine with 32 virtual cores of an AMD EPYC, with every download included. Each layout ran once, and the old script was not timed again.

| Layout | Result |
|---|---|
| 1. Fixed shares, with the simulator among the libraries and the searches on two cores | Stopped unfinished at 852 s. The simulator's threads starved their neighbours: one test took 220 s for 81 s of processor |
| 2. Searches on idle time, and ten library tests at once on ten cores | Stopped unfinished at 1,020 s. The libraries were two thirds done after 530 s, since many of their tests wait. The build took 480 s and got 17 cores' worth with none idle, so the host was probably busy |
| 3. Sixteen library tests at once on twelve cores | 937 s. Three tests failed, for a circle of imports, stale names in a document and a broken promise in the simulator. None failed by a deadline |

In the third run, every stage with deadlines had ended by 738 s, and up to 72% of the cores were idle after that. So the count of instructions now has one of the libraries' cores to itself, and the model searches run before the simulations. We guessed 850 s for that layout. It took 935 s in a fresh clone at `901dd0ec`, with other tests on the machine during its build: the model searches and the simulations still end last, one after the other.
One test failed in that run. `tokens_and_health_are_where_vllm_has_them` asked for `/health` without waiting for the gateway's first probe of its server, and now waits.

## What each change gains

| Change | Its own gain |
|---|---|
| The lints run beside the build | They end before it does, so they cost only their 1,449 s of processor, or 45 s of the machine |
| The groups run side by side | The stages after the build add up to 3,900 s, and took 702 s. Each would be faster alone, so the gain is less than that difference |
| Two workloads at once | 232 s for tests that add up to 429 s |
| The searches get only idle time (`SCHED_IDLE`) | 5,164 s of processor need no cores of their own |
| The emulated GPU's driver is built once | Each of 17 tests had spent about 18 s of processor on it, once they were processes |
| The longest tests start first | Not measured alone. In the first run, three tests that started late ran for over three minutes after the rest |
| Clippy builds its C libraries unoptimised | None shown: 791 s of processor, against 788 and 987 |

The machine had at most 10,700 threads in the first two runs, of the 32,768 that it allows.

## The same tests run

In the third run's checkout, `cargo test --workspace -- --list` gave 3,194 names and nextest gave 3,193. The only difference was the doctest, which has a stage of its own. The five groups ran 3,163 tests, which is all that are not ignored. The same ignored tests run as before: four long fault tests, six model searches and the count of instructions. The stage `grouping` fails unless every test is in exactly one group, and nextest fails a stage that matches no test.

One limit is new: a test is ended after 40 minutes, so that a hang has a name.

## Rebuilds

Seconds for `cargo test --no-run -p CRATE` on eight cores. The edit changed one constant, twice, which is the easiest case for incremental compilation.

| Crate | `dev`, clean | `quick`, clean | `dev`, one line | `quick`, one line |
|---|--:|--:|--:|--:|
| The judge | 201 | 139 | 13 and 12 | 11 and 10 |
| The gateway | 239 | 168 | 9 and 9 | 9 and 9 |

The guess that `dev` was slow to rebuild was wrong for so small an edit. `quick` mostly gains on a clean build. Those builds and the third run had SQLite at `opt-level = 1`. At 2, its C file took 79 s of the first run's build, and the gateway started as it ended. The whole build took 229 s then and 227 s with the change, since the cores are full either way. So [that change](ci-sqlite.patch) was left out.

## What failed, or was left out

- **The outside check is not in CI.** At `89623a48`, `calm`, `amnesia` and `books-briefly` each held once on seed 1, in 108 to 206 s and 220 to 490 s of processor. In the second run, with a later development build on four busy cores, `calm` held and `amnesia` broke `pays-once` in 1 of 2,563 cases. A purchase with no key hung up, was repeated at the same gateway, and was paid twice. That was not traced.
- **The ARM check failed once,** in the first run, after 31 s. Its log was lost. By reading, `grep -m1` could end `apt-cache` with SIGPIPE. It now reads all of the output, and passed in both later runs.
- **Temporary files stay on the disk.** Memory would save the kernel's time, but would change the timing of the fault tests.
- **Downloads do not run on idle time,** since a starved one could time out.
- **Two cores need over three hours,** by the sum above. Their stages take turns. That path was tried only on a toy workspace.

A run on an idle machine at `b51e46ff` took 894 s. It too failed one test by chance, which was [a bug of the tracker](../bugs/bug-T13-a-pick-out-of-order.md).

## The searches no longer run beside tests with deadlines

A run on a host that was taking much of the machine's processor failed five tests, and took 1,980 s. The same tests had passed an hour before.

| | The run that passed them | The one that failed |
|---|--:|--:|
| `processes`: seconds, and seconds of processor | 480; 3,411 | 1,100; 5,616 |
| `libraries` | 499; 4,049 | 1,117; 6,352 |
| `workloads`, which ran after both | 180; 459 | 181; 468 |

Two fault tests need 33 claims a second from 16 writers, who each wait for a receipt. Alone they get about 230. Ten at once on nine cores got about 90, since each takes 2.3 cores and every hop of a claim then waits for one. A third test met [a real bug](../bugs/bug-C5-hung-follower-holds-the-log.md#a-pause-of-a-whole-retention).

So a fault test now counts as two of its group's threads, and the searches start when the groups with deadlines have ended. Idle priority had not made them free: they fill the other half of each core, and a host that shares out processor by machines charges them to the tests. That last is a guess. No test's limit changed.

The first guess was the disk. Flushes took 0.4 ms at the median under a load of 200, and the test was no quicker with its files in memory.

## Tests with deadlines get twice the cores that they use

The next run on a slow host failed two tests, in 1,566 s. `processes` took 710 s there, against 480.

| Test | Cause | Change |
|---|---|---|
| `five_replicas_that_go_back_to_old_disks_are_caught` | A bug. `up` wrote `cluster.json` before it caught signals, so a quick SIGTERM left the file behind, and the next start seemed ready | The handler comes first. The new test failed in both of its runs without that |
| `replicas_rejoin_in_a_flood...` | Its audit read about 250,000 answers over one connection, and had 60 s for them. Its rejoins were four to five times slower than usual | The audit has a connection for each 25,000 answers, and the test has the machine to itself |

The audit took 26 s on eight busy cores, and 14 s at `89623a48` for 213,000 answers, one run each. The guess that one connection was the limit was only half right, and so was the next, that eight cores were: on 24 busy cores one stranger read about 9,000 answers a second, eight read 17,000, and eight connections of a party read 27,000 to 32,000. Strangers share one ration. So the further connections are a party's. A limit for each read would have removed the dependence on speed, but would have loosened the test. The 60 s, the answers and the checks are unchanged. A second reader confirmed that, and noted the one loss: the limit used to imply 4,200 reads a second on one connection, and now implies 420.

The lanes had been about 80% full, so a host at two thirds of its speed made every hop queue. Now `libraries` runs after `processes`, and each has about two cores for a test. That costs minutes, and gives up the goal of 15.

To find the next failures, the groups ran with two tests to a core beside other work, and their new tests were read for races.

| Test or fixture | How it could fail | Found by |
|---|---|---|
| The gateway's `Square` | A probe came between a server's offer and its listing, and panicked | A crowded run |
| [A late lane](../bugs/bug-B190-lane-that-slows-down.md) | It set its deadline by a first, timed run | A crowded run |
| The listener's hogs | Its count depended on real sleeps: 4 failures in 120 runs | Reading, and repeats |
| Two gateways on one database | It gave up its block of ports before it used one: about 1 run in 80 | Reading |
| PostgreSQL's port | It was free during `initdb`, and after a crash | Reading |
| Eight more | Each took a step for done that had only begun, or assumed one leader or one send | Reading |

No bound was raised. What is left depends on the host:

- Fault tests that fill a log need 33 claims a second. In the crowded run the slowest wait took 24 s of its 60.
- Some tests assume that no election comes by chance, or that the judge answers within the 2 or 3 s that the product gives it.
- Property tests draw fresh seeds, so one can still find a bug.

## SQLite keeps no count of its memory

The simulator's `retries` runs real SQL, and a run came to cost nine times as much once the books' worker and the new statements were in it. On 32 threads, 29 were found waiting for the one lock that SQLite takes to count each allocation. About 100 of the test's 500 runs had taken 2,830 s of processor, 2,400 of them in the kernel. With `SQLITE_DEFAULT_MEMSTATUS=0`, 494 had begun after 514 s. That is one run each, on a busy machine. The first guess was that some seeds never ended. Nothing here reads that count, or sets a limit on SQLite's heap.
