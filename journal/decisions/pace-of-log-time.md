# The pace of log time under honest load

Current.

Three kinds of honest load slowed log time: 200 watchers, distance, and 4,000 clients that dial at once. A run failed only on a freeze of 5 s, so a clock at a quarter of its pace passed. `load` now reports the least pace in any 10 s, and a workload can set a floor with `min_pace`.

The figures are from a quiet machine of 32 EPYC cores, and release builds without LTO. One binary had the judge of `89623a48` and these changes, with a switch for the watchers' change and one for the ticker's. Old and new ran by turns, and every run is listed.

## Watchers

`watchers-4000` ran on 23 cores, shortened to 9 s idle and 20 s of claims.

**The problem.** A follower's port puts a party in the hogs' queue once it keeps using 1/500 of a thread. Timers showed that a watcher uses about 1/200. The queue ran one party at a time, so it got only what the light parties left. On a full thread the clock's probe waited there for up to 4 s, and log time waited with it. The probe was right: a watcher's move would have waited as long.

**The fix.** At a follower, each light party's turn earns the heavy parties and the hogs twice its time. Each millisecond of that credit lets one more of them run in a round, up to 32. A flood earns nothing, so on an otherwise idle port it still gets one slice a round. A leader gives no credit, since its tick waits for each round.

These runs had other work on a tenth of each replica's cores.

| Design | Least pace | Receipt p50, ms | p99, ms | The probe's wait, ms |
|---|--:|--:|--:|--:|
| One hog at a time | 0.41, 0.50, 0.60 | 55, 39, 36 | 1,571, 609, 509 | 234, 30, 86 |
| **Credit of twice the time, up to 32 ms** | 0.96, 0.99, 0.99 | 167, 129, 114 | 615, 452, 412 | 16, 9, 22 |
| Four times, up to 128 ms | 0.99 | 158 | 434 | 9 |
| No credit, and light up to 1/50 of a thread | 0.99 | 126 | 502 | 5 |

**The cost.** The median receipt takes three times as long on replicas that are this full. Light parties used to go first, at the watchers' expense. The last design is as good, but 50 hostile keys could then fill a follower's thread, where it takes 500. With credit, a flood at a busy follower can add 32 ms to a round from each queue. No run had both at once.

**What failed.** The first guess was that a watcher takes very many tiny turns. So the first 160 us of each turn did not count toward being a hog, and the probe also waited among the heavy parties. That is the commit "Take no watcher for a hog", and its revert. A watcher that has waited takes turns of 500 us, so it became a hog all the same. These are single runs, with `far-latch` on the other nine cores.

| Other work on the replicas' cores | Before | With that change |
|---|--:|--:|
| None | 0.25 | 0.12 |
| A fifth | 0.08 | 0.10; 0.44 without the probe's second wait |
| A third | Not run | 0.50 |

To serve moves ahead of reads was not built. The port cannot tell them apart before it has read them, and a player learns of its turn from its feed.

**What is left.** The busiest replica uses all that it is left of its two cores. The fix was not run with more than a tenth taken.

## Between regions

**The problem.** After two commits of 160 ms, [a second tick](../bugs/bug-T6-untraced-failures.md#a-second-tick) may overlap the first. At a round trip of 165 ms every commit takes that long. Second ticks then overlapped for ever, and the ticker never went back to a round trip's worth in flight.

**The fix.** A commit that the distance explains does not count as slow. To add the distance to the 160 ms was rejected by reasoning: at 50 ms it withholds second ticks from commits of 160 to 210 ms, and at 165 it still sticks with commits of 325 to 370.

`far-latch` ran with `--judge-cores 5` beside `watchers-4000`, and was ended after 30 s.

| | Least pace | Pace after the backlog | Longest freeze, s |
|---|--:|--:|--:|
| Before | 0.24, 0.24, 0.22, 0.23 | 0.25 | 5.2, 4.8, 5.2, 5.5 |
| After | 0.72, 0.70, 0.63, 0.62 | 1.00 | 3.5, 3.7, 3.3, 4.2 |

**It still misses its floor of 0.95.** The burst is over twice what five cores take, and log time is slow for the 6 s of its backlog. That is [T6](../bugs/bug-T6-untraced-failures.md), and needs a cheaper claim.

The model check now asks that the pace returns from every state, and has a scope at 170 ms. That scope fails without the fix.

## A rush

**The problem.** A caller took a slot before it waited in line for its handshake. In a rush most of those had gone to another replica before their turn, but they filled the leader's slots. It told the rest to wait, and paused log time for them.

**The fix.** While an eighth of the slots is free, a caller waits in line first. A full port still refuses before the line, so a crowd cannot lengthen it.

| | Runs | In which the leader told parties to wait |
|---|--:|--:|
| Before, with a fifth or a third of the cores taken | 4 | 4, with 15 to 429 refusals and pauses of about 1 to 3 s |
| Before, with none taken | 2 | 0 |
| After, with a tenth taken | 8 | 0 |

These were not run by turns, nor under one load, so they do not show this change's own gain. The freeze of 6 s that was seen on a busy host did not appear in either build.

A round also [runs slowly in place of stopping](../bugs/bug-Y1-freezes-on-separate-machines.md) once the port has room. To let each rush begin with some free log time was rejected: evictions that come a second apart would each earn it.

## Three simulated freezes

[The twentieth check](../runs/twentieth-check.md) left three seeds untraced.

| Seed | Cause | Change | Now |
|---|---|---|---|
| 1830000448 | After a split vote, the candidate needed an emptied voter. It waited 2 s for an entry at which all would hash their rows, which only a leader can commit | A candidate does not wait for one | 2.96 s, for 5.02 |
| 1830012573 | Three of five bonded keys were silent, and the judge rightly waited. The check dated one silence from the fault, 300 ms before any replica could tell, and so forgot it too soon | The check dates a silence from when a replica can tell | The same 5.4 s, which it excuses |
| 1800005721 | Not traced: it gives another run at `89623a48`. It too had two emptied replicas | | |

judge `a_candidate_sends_its_snapshot_at_once_though_a_quorum_could_store_entries` holds the first. Three tries at staging it in the simulator did not meet the case. After these changes, 300 fresh runs from seed 2710000000 and 30 of crowds from 2720000000 broke no promise.

## The simulator does not show the fault between regions

`log_time_regains_its_pace_between_regions_after_a_spell_of_slow_disks` passes with the ticker's fix taken out, at round trips of 160, 164 and 180 ms. So only the ticker's model check guards that fix.
From 190 ms on, the run breaks the check of pace in its first 5 s, with the fix or without it: the first leader comes after more than 3 s.
