# An attack on the game tree and its fingerprints

A model that wrote none of [the tree](../decisions/game-tree.md) read the rules and the player as a hostile party would, and tried each idea that survived against the real rules. Four worked.
All four lie outside the model check: in a query, in money, or in deadlines that depend on work. None was run on real processes.

## What fell

| Attack | Before | Now |
|---|---|---|
| An accomplice enrols as a cheater's standby. The cheater then names an honest watcher as its standby | The lie became final beside that watcher | It falls |
| A server is late on purpose, on right answers that its accomplice has challenged | 120,000 burned credits (calculated) locked 994,840 of a watcher's million in volunteer's bonds, and it could challenge 2 lies | 493,240 are locked, and it can challenge 216 |
| A standby enrols as soon as the contest opens | The verdict came 104 s after the bound that `quote` gives | It comes within the bound |
| A slow false volunteer also challenges its cheater's other lies | 2,479 s, where the bound is 675, for one bond of 8,360 | It comes within the bound (X40) |

The tests are the player's `strangers` and the rules' `volunteer_abuse`.

### The unwilling standby

A standby's game outlasts a change of standby, and a server may name any key. So `duties` listed that game for the watcher. A game tracker asks for its duties after each restart or gap in the feed, and keeps one game for each answer.
It then took the lie for one that it was already playing, and never challenged it. Honest servers and other servers' standbys were given such moves too, for which none of their own deadlines allowed.

A duty now names the server whose game it is, and a tracker takes it only if it was started as that server's standby. To list the game only for the key that enrolled was not built: a new standby could then never find its predecessor's games.

### Decoys for volunteers

This reopened [W14](../bugs/bug-W14-silent-decoys.md), whose fix makes a decoy burn all that it locks. A right answer burns no collateral, its false challenger pays at the server's speed, and a volunteer's bond follows its own, slower speed.

| Option | Outcome |
|---|---|
| Lock the bond only when the volunteer is called | Not built. The server then misses its deadline too, for the price of one replay |
| Make the challenger's bond cover a volunteer's | Not built. Every honest challenge would lock several times as much |
| Volunteer only if nobody has | Not built. A false volunteer would come first |
| **A volunteer keeps as much free as its defences lock** | Half of a watcher's stake is always left for lies. An account grows by 8 bytes |

The price is that a stake covers half as many orphaned answers. Decoys can still fill that half, or the watcher's cap, and so leave a lost server's answers to its standby alone.

### Allowance saved up

A volunteer's half allowance dated from its enrolment, and grew back by a hundredth of the time that the server then stalled. Its first deadline now has exactly half.

### X40: a false volunteer past its cap

The cap is checked at enrolment, and refuses no challenge. A volunteer at floor speed that then challenges 2,000 lies of a server 100 times as fast is given the time for all those moves in its defence too. It wins those games, so they cost it nothing.
The delay grows with the ratio of the two speeds. No verdict changes, and an honest challenger has already refunded the buyer.

| Option | Outcome |
|---|---|
| Cut a volunteer's deadline at the horizon | Not built. An honest watcher works in the order of its sequence numbers, so a flood of lies would take its bonds |
| Refuse a volunteer's challenges past the cap | Not built. Decoys would shut it out |
| A second clock for defences, with a share of the party's speed | Not built. Every player would have to interleave two orders, and a crowd shares its moves among keys |
| **Demand those moves later** | While a volunteer's reference schedule reaches past the horizon, a move in one of its challenges gets a turn in place of a deadline. Turns come at half of its speed. At its turn the move is demanded like any other |

The first three change what a deadline allows for. The last changes only when a clock starts, so the model check of the deadlines holds as it is, and no player changes.
A move may still be made before its turn. The shipped watcher waits for the demand, so the games that it has beyond a horizon's worth go at half of its declared speed while it defends.
What is left is the horizon itself: a slow volunteer's other games can add about that much to each of its moves, as a server's can. `quote` now says so.

## What held

These were judged by reading, but for the last row.

| Target | Tried | Why it holds |
|---|---|---|
| 16 bytes | Many answers, cuts or clusters at once; a chosen prompt; two false states that collide | Each input fixes the one true fingerprint that it must match, so each try has one chance in 2^128. A collision costs 2^64, and lets two accomplices decide their own game either way, as they can already |
| A step's ends | A false machine at a node's first step; a trapped or running one at its last; one-step nodes; padding steps; a start that no proof opens | The first must equal `Machine::entering`, and the last `HALTED`. An honest player reaches only true starts. A false start times out only a challenger that has accepted or stated it |
| Who asserted an end | Picking the last segment in every round; backing an accomplice's assertion | The same parent, pick and hash give the same span and side |
| Deferred work | Tasks of an old contest in a new one; a task that can never be done; stale debts; starving `ServerLate` | Players are new in each contest, and each task's rows exist. A server that was never late has its whole warning left |
| Speed | Enrol fast, and then declare a slow speed | Refused while a game is open |
| Credits | Releasing held stake twice; a late refund after pruning or before payment; a volunteer's pay beside a held price; a forced audit that fails or lapses | Each has one path, and a row that records it |
| Reports | Reporting a millisecond at a time; leaving and sitting again; new seats | The allowance drains all the same, and an answer's seats are fixed at its claim |
| Memory, process numbers, imports | Dissections that are held or saved; rows of dead replies; skipped numbers; old stances under a new contest | No outcome depends on what is resident. Numbers leave no gaps. Withdrawal starts at the player's own contest |
| Assertions, conservation, two judges | `random_play` on seeds 5000 to 5599, in each of its four mixes | Nothing failed |

Smaller things, found by reading and left:

- A lost bond goes to whoever first posted the winning assertion, even if that party is out. So an accomplice that is first takes half of a false volunteer's bond back, or an honest volunteer's pay.
- A volunteer that is never called pays nothing for its two rows, which stay until the operator prunes. Moves between false volunteers and false challengers are free past the reserves.
- A forced audit makes its auditor the finder, ahead of an honest challenger that is still in play.

## The changed tests

| Test | As strict? |
|---|---|
| rules `properties` | No: a clock could start with less than a window. Now each `Demanded` is held against the tick that made it, which is stricter than at first |
| rules, the audit that is drawn again after a restart | No: the restart had moved to before the seat's loss. A new test restarts between the loss and the new draws |
| A fresh challenger brings no fresh allowance; a proof after its contest | Narrower, as the rules now are. No contest ends while an honest challenger plays |
| The tests of unclocked work, lodging, grace and `Resume` | Gone with their mechanisms. `standbys`, `volunteer_sieges` and `second_games` hold what replaced them. None covered a stranger that names a standby, which is the first attack above |
| `reference`, `hostile`, `maze` | Yes, without volunteers, which the reference lacks. It takes `ahead` from a range, since withdrawals are deferred |
| Pinned numbers | Still exact, or as tight. Two record real costs: a tick ends 51 overdue games where it ended 128, and a cold query reads 3 rows for 2 |
| The shard's, the judge's and the client's | Yes |
| tollgate `quote` | Stricter for a lone staller: 17 hours for 28. The bound through a standby is exact but weaker: a whole game more, where it was 2 hours. A standby costs a cheater nothing |
| `standbys`, `people`, `evidence` | Stricter |
| `games`, `by_hand`, `upgrades`, `faults`, the gateway's `audits` | Yes. `verdict` now allows volunteers' games beside the one challenger's |
| `browse.cjs` | Yes. The fingerprints may be equal only if the claim is the challenger's |
| The archive's `assert_agrees` | Stricter: it allows no missing roots after a gap, and adds turns and earnings. A volunteer's or an earlier game is compared only by its verdict, length and last interval, since the judge gives no history of it |
