# The second check

Done by someone who wrote none of the system or its tests: a review of the tests that were changed after they had failed, an
overload of a known size, and the hostile workloads once more on the finished code.

## Tests that were changed after a failure

| Change | As strict? | What was done |
|---|---|---|
| `refunds` learnt of the backlog and of rewards | No. With a large backlog nobody could be overcharged, and a reward of any size passed, so it hid a missing refund | The history now has each user's unread backlog and each answer's collateral. The sum must be exact |
| The driver asks after false challengers whose games stand still | For them, yes: it believes only the judge. But it would have helped a stuck watcher too | Watchers no longer get that help |
| A replaced replica must say 503 at once | Stricter: at once, and twice later | Nothing |
| The simulator's workload, after it found the panic on a corrupt block | Yes. Without `has_failed`, the present workload fails at seed 15, and the regression test fails. The old one, as committed, fails at seed 58 (not 83), and with the fix passes seeds 0 to 299 | Nothing. The regression test misses the replica's half of that fix, and the simulator covers it |
| `damage.rs` skipped `Singles` | Its reason was true, and untested | Every table is hidden on opening and again after it, from scans too |
| `followers_in_a_long_game`, for followers that wait out a slow server | Yes: it pins all twenty games | Nothing |
| `long-storm.json` put one server's right and silent wrong answers on two servers | Yes, going by the journal, for the first form is not in git. A missed move has always emptied the allowance, so that server was promised nothing | Nothing. But the format still allows such a workload, and it would have reported a forfeit, until a server had [an allowance for each answer](../decisions/deadlines.md#whose-allowance) |
| Shares set their clocks again and again | Yes. The checker allows only the error that was measured, at most 57 us in the runs below. Nothing capped it; `client-clocks` now does | Nothing |
| A long reading of a check counts only if the work is slow again | No; see below | Two holes closed, and one left |

**The slowest check.** A thread's clock bills it for the hypervisor's page faults, so the old test could fail for nothing. But
the new one let one quick replica excuse four slow ones; an entry now counts for what a majority took. And it would have passed
both of the allocator's stalls in [bugs.md](../bugs/bugs.md), which struck every replica, each at another entry. So `check-readings` fails
a history in which three replicas have any reading over 1 ms. That can still fail for nothing on a contended host. A stall on
one replica alone, such as the leader, fails nothing now, so the longest single reading is given below. (Both rules were then
[replaced](../decisions/slow-checks.md#the-measure-in-a-run), and [came back](third-check.md#the-measure-of-promise-6) as the default.)

## Ten times the load

**Purchases cannot do it from one machine.** With all five replicas on one core the judge took about 3,000 a second, and each
cost the servers 1 ms, so ten times that is over 30 cores. Stopping and starting the replicas to make them slower still was only
reasoned about: at a few hundred claims a second no cache would fill, and memory would not be seen to level off. Hence the
`surge`, whose claims go straight to the judge, through the production client, on 16 sets of connections.

`surge.json --judge-cores 1`, at load averages of 40 to 60:

| Run | Offered, a second | Served, best 10 s | Ratio | Acknowledged | Overturned | Longest receipt | Peak memory |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 43,700 | 3,210 | 13.6 | All 601,660 | 450 of 450 | 1.5 s | 605 MiB |
| 2 | 46,900 | 3,470 | 13.5 | All 601,826 | 450 of 450 | 104 s | 574 MiB |
| 3 | 49,700 | 3,690 | 13.5 | All 601,725 | 450 of 450 | 12.7 s | 594 MiB |

The first run failed, for readings of 1,153 and 1,206 us, which counted then. The second found a [bug](../bugs/bugs.md) in the client, and the
third, which kept no history, came after its fix. The receipts are those of ordinary purchases. In the second run:

| Seconds | 4 | 16 | 30 | 60 | 90 | 120 | 150 | 180 | 210 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Offered, thousands | 0 | 573 | 600 | 600 | 600 | 600 | 600 | 600 | 600 |
| Acknowledged, thousands | 0 | 23 | 53 | 112 | 207 | 296 | 384 | 482 | 567 |
| Log time, s | 5 | 10 | 19 | 45 | 73 | 99 | 125 | 151 | 173 |
| Largest replica, MiB | 61 | 205 | 355 | 477 | 553 | 565 | 566 | 573 | 574 |

What this does not show:

- The tenfold rate lasts 12 s, and the judge then works off its queue for 200 s. It cannot tell the two apart, since it stops
  reading and the excess waits with the senders. Their memory is not bounded.
- Nothing was refused as busy. Checking signatures is the bottleneck, and comes before the lanes, so this overload is all delay.
- Memory still creeps up, by 10 to 30 MiB over the last 300,000 claims.

**`flood.json --judge-cores 1`**, which once missed its limit, ended after about 42 s twice, but with only 28,691 and 289,212 games. A copy
with a 30 s challenge window let 720,840 start. It ended after 95 s, at 355 MiB, with every promise kept. Games have been made
smaller since the miss, and the allocator's walks rarer; which of those cured it was not found out. The suspected cause is still
there: ticks wait for moves that are then refused, at no cost. That run had 630,000 late or pointless ones, and log time fell to a
third of real time for 18 s. It delays everyone alike. Ticks [no longer wait](../decisions/log-time.md#refused-moves) for a party that keeps being refused.

## The finished code

Each workload was run once at `ef61f69`, with its history checked, two at a time on 13 and 7 cores of a machine at load averages
of 12 to 54. Replicas had no cores of their own, but in the last three, where all five shared one. **Eleven passed and one failed.**
None lost anything acknowledged, gave a wrong verdict, made an honest party forfeit or left a request unanswered.

| Workload | Result | Wrong answers overturned | Games | Slowest check, us | Longest reading, us | Peak MiB | Seconds |
|---|---|--:|--:|--:|--:|--:|--:|
| `storm-faults` | **Failed `check-readings`** | 8,000 | 400,000 | 500 | **1,627** | 693 | 100 |
| `siege` | Passed | None were wrong | 60,000 | 496 | **1,165** | 660 | 190 |
| `accomplices` | Passed | 300 | 3,614 | 352 | 352 | 126 | 29 |
| `last-moment` | Passed | 40 | 280 | 409 | 409 | 70 | 52 |
| `long-answers` | Passed | 6 | 810 | 332 | 332 | 88 | 50 |
| `amnesia` | Passed | 880 | 7,608 | 402 | 655 | 138 | 43 |
| `every-fault` | Passed | 150 | 866 | 340 | 691 | 87 | 55 |
| `every-play` | Passed | 58 | 276 | 305 | 305 | 62 | 30 |
| `smollm2` | Passed | 6 | 20 | 272 | 272 | 59 | 42 |
| `overload` | Passed | 300 | 127,326 | 441 | 603 | 815 | 140 |
| `flood` | Passed | 320 | 614,746 | 957 | **1,406** | 331 | 61 |
| `surge` | Passed | 450 | 10,850 | 486 | **1,796** | 515 | 295 |

In `storm-faults` four replicas had a reading over 1 ms: 1,016, 1,031, 1,247 and 1,627 us. None was slow when timed again, and
their cause is unknown. By the first test, which took every reading as it came, the other three in bold would have failed too. **So
the 1 ms has not been shown for a large run.**

This time `surge` offered 75,000 claims a second for 8 s. The judge took 2,960 at best over 10 s, a twenty-fifth of that; its best
in any run was 3,690. Its memory was 346 MiB at 30 s, 486 at 90, 498 at 180 and 515 at the end. No ordinary receipt took over 1.7 s.

`overload` shows the other kind of memory. Its false challengers each head for a different step, and a replica
grew for as long as they went on. Only the challengers' stakes bound that. Log time ran at two fifths of real time. Games have since been [paged](../decisions/dispute-memory.md).
