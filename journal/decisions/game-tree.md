# One game tree: anyone may defend, and both sides dissect

Current. While only two parties move, a dispute has the short form of [duels](duels.md).

## The problem

- A right answer fell by timeout beside a live honest watcher, since only the server or its standby could defend it. With servers lost for good, 239 of 330 right answers fell.
- 36 of 40 lies became final while the only watcher was within its allowance, since finality waited for nobody.
- `Resume` turned a recorded verdict back into an open game.
- A round took two moves, and gave a staller a window.

[W1](../bugs/bug-W1-deaf-leader.md), [W13](../bugs/bug-W13-two-keys.md), [W25](../bugs/bug-W25-away-past-the-allowance.md) and [W28](../bugs/bug-W28-only-followers.md) argue that a party which is away too long must lose. That holds.
It does not follow that its *answer* must.

The cure is the crate `game-tree`. It is written once, over a trait for rows, clocks and money. The model check and the rules are its two hosts, so the code that is checked is the code that ships.

## The tree

The crate's documentation has the rules and why they hold. In short:

- A node is an **assertion**. The **claim** is at the top, then the **challenge**, then a defender's dissection of the whole run. Each later one is a pick and a dissection, and the sides alternate.
- An assertion is its parent, its pick and the hash of its dissection. It records which side asserted its end: the last segment inherits that, and every other is the dissector's.
- A player **backs** an assertion by posting it, or by sending the same again, in full or by hash. It then owes one reply to each child that an opponent backs. At a single step, the challengers owe the proof.
- A timeout puts one player out. A proof puts out the backers of the step's assertion or of its parent, whichever is the losing side's.
- A **contest** runs from a first challenge until the answer falls or the last challenger is out. **Volunteers** enrol while the server is in play, owe nothing until it is out, and then start from the top.
  **Backup challengers** wait for the **lead** in the same way.
- The answer falls by a step if the server loses one, and by timeout when no defender is left.

| Answer | Rounds | Moves before | Moves now | The server's windows |
|---|--:|--:|--:|--:|
| `tiny`, 64 + 64 tokens | 6 | 13 | 8 | 6, now 4 |
| 7B, 64 + 64 | 9 | 19 | 11 | 9, now 5 |
| 7B, 6,300 + 250 | 10 | 21 | 12 | 10, now 6 |

These are bounds at arity 32, without the challenge. A move takes 515 bytes at most, where a dissection took about 1,020, or 47 by hash. At the widest arity it takes 1,923. A 7B step proof stays at 3,712.
`protocol/src/fingerprint.rs` argues why 16 bytes are enough, and `span.rs` has the checks of the hand-over and the halt.

## The model check

`cargo test -p tollgate-game-tree -- --nocapture` visits 2.25 million states of the tree and 0.68 million of the frontier, in about 65 s of processor time and 20 s on six cores.
It also plays 1,000 random games of ten parties over up to five rounds. Every state is held against 23 promises (`tests/model/promises.rs`).

| Search | Defenders | Challengers | States |
|---|---|---|--:|
| A lie | Cheater, 2 false volunteers | Honest, false | 14,976 |
| The same in three rounds; at arity 3 | Cheater, 1 false | Honest, false | 9,561; 9,538 |
| Two games each | Cheater, 1 false | Honest, false, lapsing | 30,911 |
| Varied dissections | Honest server, 1 false | 3 false | 50,604 |
| An orphaned answer | Lapsing server, honest, false | 2 false, twice each | 101,501 |
| Moves between any two steps of deferred work | Cheater; lapsing server and honest volunteer | Honest and false; false | 572,197; 698,421 |
| Clocks: the bound on delay is reached, and not passed | Cheater, 1 false | Honest, false | 172,292 |
| Clocks, with every window used | Cheater, 1 false | Honest, false | 419,268 |
| Clocks: three false volunteers add what one does | Cheater, 3 false | Honest | 95,327 |
| Frontier: two seats that are away, and a false one | | | 426,837 |

**What it does not show.** A state is either true or false at each cut, so hashes and the VM are outside it. Its clock has windows and allowances, but no work: `rules::clock::model` covers that, and nothing searches both at once.
It has no money but the count of fees. States with no deferred work are merged if they differ only in numbering or in dead branches, and at most three tasks race. A volunteer's replay takes no time in it.

The first version told all states apart. Three parties then did not finish in 40 s, since dead branches remember the order of every move.

## Faults in the first design

"Reading" means that it was found while the tree was written, and then shown by planting it. The states are those visited until the first counterexample.

| The design said | What goes wrong | Found by | Now |
|---|---|---|---|
| Each new node burns a fee, but for the server's and a challenger's replies to volunteers | Two false challengers pick different segments. An honest volunteer must post three assertions, and has set two fees aside. With 50,000 it is priced out, and the right answer falls | Reading; 6,436 states | Defenders pay no fees. A volunteer's bond is higher instead |
| A challenger's replies to volunteers are free | A cheater's challengers vary their dissections, and so buy its volunteers a backlog, for nothing | Reading; not modelled | A challenger pays for each new assertion until its reserve is spent, against anyone |
| Volunteers are released when the last game ends | The server answers at its last moment, the challenger loses, and the server dies. The next challenge finds no allowance, so enrolment lasts one window. A watcher that is away for one tick misses it | Reading; 2,732 states | The server has a whole allowance in each contest. No honest challenger waits longer for that, since no contest ends while it plays |
| The answer falls when the claim has no backer | A false volunteer throws a step, and an absent server's right answer is recorded as proven wrong | Reading; planted | That is a fall by timeout |
| A backer owes a reply to each opposing child | A party times out against opponents that have all lost, and each newcomer must answer their whole wreckage | Reading; planted | An assertion with no backer is dead for good, and nothing is owed there. The same move makes a new one |
| (The lead's pace was as before) | A slow lead moves just before the call is processed, and its pace starts again. So it holds its backups up in every round | The search, 191,796 states | Once slow, it stays so |
| (Backups were taken to wait at no cost) | The server sits out its allowance on an accomplice's branch. The honest backup starts late, and that demand gets a whole allowance too | The search, 170,396 states | A duty of the player: it starts as soon as the lead strays |
| A frontier follows half of the seats | If a new seat counts as having reported, new seats push a lie through. If it counts as silent, they take turns to stall for ever | Reading; 288 and 3,699 states | An answer's seats are those taken before its claim |
| A late report spends the allowance | A seat that catches up in two reports is charged twice for one absence, and is lost | Reading; planted | The allowance runs from the last report, if that is later |

Two things in it turned out to be needless. **Enrolment need not wait for the server to be late:** a volunteer owes nothing and is paid nothing until the deadline is missed, and a gate would only add a race.
**Volunteers' moves need no holding back,** which would have been lodging again. They make none until they are called.

The price of starting volunteers from the top is a second game's windows for a cheater that has one, its standby included. To continue from the server's place would bind an honest volunteer to what the server said.

## Planted mistakes

`testing/planted game-tree` plants 37 mistakes, one at a time, and the searches catch each. Among them are assertions keyed by interval, a last segment that inherits nothing, backups that are not counted, and enrolment that stays open.

The first run missed three, and each was a gap in the check. The frontier's model took an honest seat's refused report for a dead end, and not for a loss. No scene had a seat leave after passing an answer.
And no game with moves out of turn was long enough for one to cost the server anything.

## The design in the rules

The commits "rules: play the game on the tree" and "player: one game tracker for both sides" build this section.

| Transaction | Who | What it does |
|---|---|---|
| `Challenge`, `ChallengeMany` | A bonded party, in the window; or the auditor | As before. It opens a contest, or joins one as a backup or a player |
| `ChallengeAgain { answer, refunds, serial }` | The same, after a timeout | A new game, from the top, with a new bond and the last rank. It replaces `Resume` |
| `Move { answer, reply_to, segment, dissection }` | A backer of the parent of `reply_to` | Replaces `Dissect` and `Pick`. The dissection is stated, or named by its hash. A backup starts by it |
| `Volunteer { answer, contest }` | A bonded party within its cap, or the standby, while the server is in play | Backs the claim. `contest` is the claim's number, so no copy enrols in a later contest |
| `Prove { answer, assertion, proof }` | Anyone | Decides a live step. Once its contest is over it is `Moot`, where it could overturn the answer before |

New refusals are `Moot` (nobody backs that any more), `UnknownDissection`, and `TimedOut { next_serial }`. A move or a challenge is answered with `Backed { assertion, ahead }`, or `Following { challenge, ahead }`.

| Event | When | For whom |
|---|---|---|
| `Asserted` | A contest opens, or a move makes a new assertion | The insiders, as dissections were. Servers get the challengers' |
| `Demanded` | A clock starts, on either side. It has the deadline and the sequence number | The party that owes the move |
| `ServerLate` | Once a contest, half an allowance, half a window and a replay before a deadline of the server's. The query `LateServers` lists them | The topic `late_servers`, and the standby |
| `Dismissed` | Any player loses. It has the side and the serial | That party |
| `Called`, `Cleared`, `Settled` | As before | |

A party now hears of a move only as its clock starts. So the sum of work that was told and not yet clocked, which every challenger's deadline had to include, is gone.

**Rows.** A dispute has the tree's header, three paged lists (assertions by number, players by party, side and serial, and stances by player and assertion), its backups, and a stack of tasks that overflows into rows.
Dissections are rows by answer and hash. A live assertion past the first page has a row under its parent, pick and hash. A move in a cold dispute read up to 12 rows at first. It reads 8 in the same tests now,
since a dispute of over five pages leaves its deferred steps to ticks. In a far larger one it [reads 11](pairs.md#the-rows-of-a-cold-move).

**Deadlines.** The formula is unchanged. A reply is given one replay, the steps to the end of the assertion's interval (or of the longest node, if it may hand over), and the delivery of a full dissection.
The server has a whole allowance in each contest. A volunteer has half of one, its own speed and its own reference schedule, and its account's allowance is not touched.
A standby's game is a second game of the server's account, with half an allowance. Either key signs for it once the first is lost.

**Money.**

| | |
|---|---|
| Reserve | A fee for each move that a game can demand of one defender: half the rounds, and one |
| Fees | The challenge, and each new assertion of a challenger's that needs a reply, until the reserve is spent |
| Volunteer's bond | A challenger's bond and reserve, quoted at the volunteer's speed |
| A lost bond | The usual share is burned. The rest goes to whoever posted the assertion that it lost against |
| A volunteer's pay | One replay's price out of the collateral, for the first that a challenger lost to. It is paid at finality, so no cheater's accomplice earns it |
| The server loses a step, or equivocates | Its volunteers are excused, with their bonds |

**The player.** One game tracker serves servers, standbys and watchers. On `ServerLate` a standby replays at once, and a watcher at a secret time in the next quarter of an allowance. Each volunteers if the answer is right, whoever else has.

**What it costs.** In the rules' own storm, on the toy model at arity 32, a game took 6 transactions and 8.7 MB for 8,000 answers, where it took 9 and 11.8 MB. But the rules spent 29 µs on each game, where they spent 20.
That is one run each, in the test profile on a busy machine. Half of it is the proof, after which each stance is withdrawn by a step of its own.

8,000 stalled 7B answers of 1,020 + 129 tokens take 18.2 hours, where they took 27.7 (calculated: six windows for ten). At arity 34 or more that answer has a round fewer, and takes 15.8.
A standby or false volunteers as fast as the server add the same moves again and half an allowance, so 34.4 hours in all, where a standby made it 29.7.

**What the rules' own tests missed.** Three faults showed only when the judge and the client were brought over.

- Those two keys were 40 bytes or more, and the judge's store holds 32. The first checkpoint of a game stopped every replica. The rules' memory store took any key, and now checks the length.
  A hash cut to 24 bytes would have kept an answer's rows together, but a cheater chooses both dissections, so that leaves 96 bits. So the keys were hashed whole, which was worse: the store prunes these tables by key, and a cheater could grind a live row below the mark.
  Keys may now be 48 bytes. They begin with the answer, and nothing is hashed for them.
- A full batch of 515-byte moves costs 72,704, which was over the least credit of 65,536. So an overloaded judge served one such batch in two ticks, where deadlines allow 1.78.
  The old dissections fitted by luck, at the default arity. The least credit is now two ticks' guaranteed cost.
- A subscriber to games alone was woken only by games' events, and `ServerLate` is not one.

## Around the tree

**Finality and the forced audit** are in [finality](finality.md).

**Late contradictions** are [built](late-contradictions.md), and so are [numbered processes](process-numbers.md).

**Open games in an upgrade** [start again from the top](upgrade-onto-the-tree.md). **A stalled storm** gains [less than was hoped](../runs/stalled-storm.md).

**Sets of challenges** need nothing of the tree. It only counts backups (`add_backup`), and asks its host for the next one when they are called.

## The size of the rules

They were to come out smaller, and did not. These are lines of code, without tests, comments and blank lines.

| | `4071d756` | Now |
|---|--:|--:|
| `rules` | 5,810 | 6,694 |
| `game-tree` | | 1,040 |
| Both | 5,810 | 7,734 |

`Resume`, lodging, the standby's grace and takeover are gone. But the rules gained volunteers, reports, forced audits, late refunds and the import of old games. The files that hold only the last four, with the archive's reader, are 648 lines.
The wrong guess was that one tree for both sides would be less code than one side's subgames. It has three paged lists where there were two, and a trait between the game and its rows.

## Limits

- An answer falls if its server and every honest watcher are away at once: the server for its allowance, and the watchers for the half of it in which they are told. Watchers must also be able to replay the orphaned answers in that time.
- A lie waits only for a *majority* of honest seats. Of two seats, one false one passes it.
- Crowds on both sides are [bounded](pairs.md), and past a thousand keys on one answer they can add delay.
- A fee prices delay at the server's speed. Accomplices that burden a slow false volunteer buy it up to 11 times cheaper at the default rates (calculated).
