# One game for a set of answers: six times as quick, and rejected

**Current.** Every overturned answer keeps its own game and its own step proof. [The prototype](sets-of-answers.patch) applies to `89623a48`.

## The idea

The storm plays 8,000 games against one server, and 97% of a verdict's time is queueing behind the others. With sets, a watcher asserts that all of its challenged answers are wrong. The server names one that it says is right, the *witness*, and they play today's game on that one. If the server loses, the whole set falls. An honest watcher's set has only lies, so it wins whichever is named. A server with any right answer in the set names that one.

## What it gained

All processes shared six busy cores, with 4 servers, 200 users, no backlog and `--hold-back --untimed`. Compare these figures only with each other.

| | `89623a48` | Sets over the same rows | Sets, with members in columns |
|---|--:|--:|--:|
| Verdict p99, s | 3.55, 3.70, 3.83 | 0.87 | 0.54, 0.58, 0.60 |
| The rules alone, replaying the storm, ms | 620 | 211 | 40 |
| Moves | 51,186 | | 323 |
| The parties' processor time, s | 12.5 | | 1.0 |
| A last-moment cheater on `tiny`, s (one run each) | 109 | | 71 |
| The same at 7B, hours (calculated) | 17.6 | | 7.7 |

The prototype saves no sets, cannot lose one, picks witnesses by a hash, and charges members no fee. It never ran with `--history` or with faults.

## Why it lost

A search of three answers, two challengers and a void found the rule sound in 69,219 states, and refuted seven variants of it. That was taken as good evidence, wrongly: the search had no lateness, no standbys and no faulty replays. A second search added them, and found four attacks.

| Attack | Today | With sets |
|---|---|---|
| A server has one lie that its own replay confirms, as with a flipped weight. One key challenges 7,999 right answers, and the server names `w`. Another challenges the lie and `w` | The lie falls | If the server names the lie, `w` is swept, and the 7,999 follow |
| The server names `w` for a large set, and misses a deadline in another set that holds `w` | `w` falls, unless a volunteer defends it | The large set falls, with no deadline of its own missed |
| A false standby names the lie in a set with one right answer | A volunteer saves the right one | It falls |
| The cheater adds one right answer that the watchers' engine gets wrong, and names it | They lose one bond | They lose 8,000, and the lies become final |

Twelve amended rules held in 1.9 million states, still with no clocks or money. Three faults remained, and none has a cure:

- **One bad step by a server costs it a whole set.** Right answers would fall that stand today.
- **A buyer of a swept answer gets no proof** that it was wrong. A mirror could confirm only that the rule was applied.
- **A cheater defeats sets for one seat's bond.** It goes late, and a seated accomplice volunteers for every lie. That forces 8,000 games again, for about 1,000 times an answer's price, beside the 440,000 that the cheater burns anyway. So the benchmark would have improved only against a cheater that cooperates.

## What was kept

Columns for later challengers, summed bonds, and bitmaps in the watcher's tracker gain without sets. [Where the time goes](../runs/where-the-time-goes.md) has the account of a storm with a game for each answer.
