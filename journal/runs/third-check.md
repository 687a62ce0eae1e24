# The third check

Done by someone who wrote none of the system or its tests: a reading, as an attacker, of what was changed for speed and for memory,
and a review of every test and check that was changed with it. The reading found [four bugs](../bugs/bugs.md#found-by-a-second-reading-of-the-changes-made-for-speed),
and no way to a wrong verdict, to lost data or to replicas that differ. The model's kernels and threads were not read.

## The measure of promise 6

It was "every reading of the thread's clock is at most 1 ms". There are now two measures, and **neither is as strict as that**.

| | A long reading counts | It misses |
|---|---|---|
| By default | If the same work is slow again, or on a majority. `check-readings` also fails a history in which three replicas have any | A stall of any length on one or two replicas, the leader included. With no history, also one on all five at different entries |
| With `--profile-checks` | That way too, and by itself, [less some periods of a strobe](../decisions/slow-checks.md#the-measure-in-a-run) | What is listed below |

The strobe was at first always on, and `check-readings` was dropped for it. It was then made an option, for its cost and because it still failed
runs on a shared host, and timing again came back. `check-readings` did not, which left the default weaker than before any of this; nor did a history say
which measure it had. It says now, and `check-readings` holds for every replica that is not profiled. The default is so exactly what the
[second check](second-check.md) reviewed, but that one quick peer no longer excuses a reading while others have yet to apply the entry.
**A run without the option says little about rare stalls.** `load` passes `TOLLGATE_JUDGE_PROFILE_CHECKS=true` on to the replicas that it starts.

The rest of this section is about the strobe.

A throwaway test did each kind of work until the thread's clock had billed it for a given time, 200 times over, and asked whether the
measure was over 1 ms. *Measured* once, on a busy machine:

| Work of the thread's own | 1.1 ms | 1.5 ms | 2 ms | 3 ms |
|---|--:|--:|--:|--:|
| Spinning | 200 | 200 | 200 | 200 |
| System calls | 200 | 200 | 200 | 200 |
| Yielding every 5 us | 200 | 200 | 200 | 200 |
| Filling fresh memory | 188 | 200 | 200 | 200 |
| Mapping, touching and unmapping | 179 | 200 | 200 | 200 |
| One store to each fresh page | 166 | 197 | 200 | 200 |
| Sleeping every 10 us, as reads from a cold disk would | **83** | 193 | 200 | 200 |

An earlier run, before the way back from an interrupt was left out, caught 142 of the last row at 1.1 ms and 188 of the one before it at 1.5.
Many short laps hide nothing, since a lap that takes no reading is added to the next. A thread with no strobe is billed in full. Those
two are from reading the code, and from `without_a_strobe_every_reading_counts_as_it_is`.

What it can miss:

- **A rare check of up to about 1.5 ms, if it faults or blocks.** A strobe that is 50 us late takes all of its 250 us off the bill. One that
  comes often is caught. Nothing of 2 ms got past, but nothing proves that it cannot: work that made every strobe late would count as 250 us.
- **A slowest check of exactly 500, 750 or 1,000 us is a count of strobes.** The clock read more. Read `longest_reading_us` beside it.
- **Waiting.** A check that waits 10 ms for a disk uses no processor. That was always so.
- **Work outside the stopwatch**: ticks, queries, saving and shedding, and decoding a batch, which is now 32 KiB. Unpacking a claim's tokens
  for the feed was inside the last piece's check, and has been moved out. It is up to half a megabyte, on the rules' thread.
- **The 4 KiB is now an act's, and was a batch's.** One signature check hashes up to 32 KiB. It is timed, and `largest_check_bytes` does not
  see it. That is a weaker reading of the promise, not of the test.

The test of work, which uses no clock, is new and is the better evidence. But its worst case is not the worst. It allows a check eight rows,
and **a proof in a scattered dispute read 13, of 44 KB**, after a restart with 700 challengers. An attacker can put each spot on the way, and the
game that made it, on a page of its own: two rows a round. That is about 20 at the default arity and 80 at arity 2 (reasoned), where
a cold store could take over the millisecond. It was [fixed later](../decisions/dispute-memory.md#eight-rows-whatever-the-arity).

## Other tests and checks that were changed

| Change | As strict? | What was done |
|---|---|---|
| Four tests of timing again and of asking peers went, and came back beside four of the strobe | Yes: they assert what they did | Nothing |
| `check-readings` and its doctored history went | No: see above | Both are back, for replicas that are not profiled |
| The test of a first challenge that is never answered no longer expects the others to wait | Yes: they no longer do, and the rest of it stands | Nothing |
| `client-clocks` is new, and a share's clock never runs backwards | Stricter | Nothing |
| A page of duties must end within 200 answers among 700 scattered games, and was 50 among 3,000 that kept together | No: the old case was dropped, since games are no longer looked through | The old case is back, and may read two rows |
| Saving ahead now sheds too, and no longer asserts that it ends | Wider, but it checked neither bound | It checks both. A new test saves a crowd a few pages at a time, with restarts |
| The schedule's test of portions no longer runs to the end | Yes: it pins each portion, which implies the end | Nothing |
| A storm puts a checkpoint off for 60 MiB of log, and was 80 | Yes: it follows a limit that fell from 96 to 80 | Nothing |
| Oversized input is an act of over 4 KiB, 513 acts, or a batch one byte too long | Yes, for the new limits, and at their edges | Nothing |
| "Moves go to the leader" is now said of a lone move. The client's stage counts room by lane, as the judge does | No: nothing held a flood by way of followers to the guaranteed rate at a player's two batches | A test, which failed, and a fix |
| `any_prefix_of_a_run_goes_on_to_the_same_root` went with `Run::prefix` | Nearly. Its successor sheds only a cheater's replay | A test sheds a watcher's, against wrong claims, and a server's. It passed 600 cases |
| The engine is held against the reference in one run, not from a prefix at each position | Yes, with the tests of replays for going back | Nothing |
| The newest trace kept on the off chance is now shed, where it was whole | Yes: the cache does that now, and the test pins it | Nothing |
| The kernels' test has more panels, and more lone vectors | Stricter | Nothing |
| `no-allowance.patch` follows the code | Yes: see below | Nothing |
| `two-faced.json` is new, and no other workload changed | Stricter | Nothing |

## Runs

The simulator's markets are too small to fill a page, shed a dispute or reach the limit on games in play, and seldom flood a follower.
So a throwaway build had pages of two, saved 600 bytes at a time, and shed nearly everything after each entry on half of its replicas. It
had three shards and one answer in play, and sent every move by way of a follower. **3,000 runs had no violation**, with all five states hashed alike.

All thirteen planted bugs still apply. The seven nearest to the changes were planted again, and each was caught within 56 runs: `no-allowance`,
`finality-over-an-open-game`, `checkpoint-misses-burns`, `restarted-server-forgets`, `watcher-skips-a-gap`, `acknowledging-before-fsync` and
`dropped-refusal`. The other six were not run.

`two-faced`, `last-moment`, `accomplices` and `amnesia` kept every promise with their histories, in one run each, after the first three fixes and with the strobe.

## Reasoned, and left as it is

- **The guaranteed rate holds exactly only at the leader.** By way of followers that someone slows, a party can still get as little as two
  thirds of it. The time that each move is allowed for computing covers that many times over. Challenges are allowed none. Moves [now go only to the leader](storm-second-pass.md#moves-by-way-of-followers-built-and-taken-out).
- **An advocate paces itself for one party.** `load` gives one many servers, each promised a processor of its own. Tens of thousands of
  answers on many servers, all with challengers that stall, could make it late with idle workers. No server or watcher has more than one party.
- **A session is trusted as a whole.** If one identity on it has its moves refused without end, the next one's wait for their signature
  check off the clock. Only `load` and the simulator share sessions.
