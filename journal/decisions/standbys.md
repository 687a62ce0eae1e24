# Standbys

Current. A standby now plays as a volunteer in [game-tree](game-tree.md).

## The problem

A server that is gone for longer than its allowance loses every answer that anyone cares to challenge, though all were right. Anyone could work out its
moves, since the judge has the tokens. But if anyone may defend, a false defender throws the game. A copy of the server's key on a second machine works, and doubles
what can be stolen.

So a server names a second key, which may **lodge** a dissection for a move that the server owes. That counts only at the deadline, in place of the forfeit.
This note is about what that rule leaves open. All is reasoned unless it says *measured*.

## After the first deadline

| Option | A challenged answer of a lost server waits | Verdict |
|---|---|---|
| Every lodged move waits for its deadline, with the allowance left whole | An allowance for each round | No. A cheater would stall that long too |
| The same, but the allowance is spent | An allowance, and a window and the owed work for each round | Sound, and as slow as the worst staller. Lodged moves stay owed, so under a siege each round takes the whole backlog |
| **Once a lodged move has counted, the standby's moves on that answer count at once** | One deadline, and then the game at its players' pace | Chosen |
| The same, for all the server's answers | One deadline in all | No. One missed move would give a lying standby every other answer, though the server is back |

The chosen rule needs no new trust. The answer would have been overturned at the missed deadline, so there is nothing left on it for the standby to lose.
The server may still move there, and the first of the two counts.

**A cheater gains no delay.** The missed move spends the answer's allowance exactly as a move at the last moment does. Later deadlines are the server's own, and are
enforced in the same way. What is left is that the lodged move counts at the first tick after the deadline. That is one tick for each answer, which
`a_cheater_stalls_no_longer_through_a_standby_than_by_itself` pins.

The price is that the standby has no allowance on an answer that it has taken over. To give it one would give a cheater two.

**Nobody has to send a step proof for the server.** Challengers owe it, and lose by the clock if it does not come.

## When the standby starts

| Option | Verdict |
|---|---|
| At once | Doubles the work of every dispute, and the judge stores a dissection that is never used |
| When the server begins to spend its allowance | Leaves only the allowance for the whole backlog. Unsound if that is the longer |
| As late as its own backlog allows | It would have to know the deadline formula, and guess at demands still to come |
| **After half of the allowance that the move has** | Chosen |

The standby is then a server that hears each demand late by less than its allowance, which the deadline rule already covers. The other half is for its own cut-offs.
The judge gives that time with each demand, so the standby knows no formula. After a restart or a gap in its feed it starts at once on all that is owed.

Since the [reference schedule](reference-schedule.md) it is half of the *least* allowance of any of the server's answers: see [the attack](../runs/attacks-on-the-new-rules.md#a-standby-behind-the-schedule).

Two things had to be added. If the server makes a move that the standby has queued, later deadlines no longer count that move. So the standby hears its servers' dissections,
and drops that work, even in mid-replay. And the first version, after a restart, worked out again all that it had lodged. Those moves have the earliest deadlines, so
at the server's own speed that used up its whole lead. The judge's list of duties now says which are lodged.

## Whom it serves

A standby could serve every server that names it. Then anyone with a stake could name it, besiege itself, and make it late for its real servers, whose deadlines count
none of that work. So it takes a list of keys. That also fixes its feed's topics, and the judge needs no index from standbys to servers.

An honest standby **makes no move for a wrong answer**. True roots cannot save it, and would only put the verdict off. It stops replaying at the first wrong token,
since decoding from there takes longer than the batched replay that a server's deadlines count.

## Changing it

Naming holds at once, for old answers and open games. To fix the standby at the claim would leave a week of answers with one that is dead or has turned.
A standby lodges once for each move, so replayed acts change nothing. Its successor may replace what it lodged. Dropping a standby leaves its lodged moves in place, since they can only help.

A standby signs an ordinary dissection, which is kept in the row that the server's would take. So a server without one pays a flag for each interval and for each dispute.

## What was measured

One run each, with the dev profile on one busy machine, so the times are rough. The servers had declared no more than the floor speed.

| Run | Right answers of lost servers | Clearing time, p50 and max | One deadline |
|---|---|---|---|
| `lost-server.json` | 330, all final. The 30 wrong ones fell | 9.5 and 10.1 s | 9 s and the owed work |
| `siege-to-lose.json`, with the server frozen for good at 43 s | 3,000 under 60,000 games, all final | 219 and 281 s | Up to 270 s, with 17,000 moves owed |

So an answer clears in about one deadline. In the siege that is long, because the floor speed makes it so: the standby had lodged everything over 20 s before the first was due.

An answer there has several moves lodged, and each waits for its own deadline. The judge could count them all at the takeover. By the deadlines in that run, the median answer
would gain about 20 s and the last nothing, so it was not built.

Two later runs **failed**, at the same time on one machine with a load average of about 300. Neither had a forfeit or a wrong verdict, and neither was repeated.

- `siege-lost.json` missed its limit of 540 s. Its 3,000 answers cleared in 293 s at the median and 431 s at worst. Purchases go on until then, and the last 4,875 were still in their 90 s windows.
  The likely cause is that the workload has no horizon, so its server stays at the floor speed and one deadline is that long. The run was not tried with a faster declared speed.
- `siege-to-lose.json`, now with the default horizon, cleared in 140 and 165 s, and every answer became final. It failed on the 1 ms: 9 slow checks against the control's 1. They were of six kinds, and all but one had a context switch.

On separate machines, in a release build, `siege-to-lose.json` kept every promise when the server's machine was destroyed at 43 s. All 9,522 answers became final, under 60,000 games,
and the last cleared in 211 s (one run). `siege-lost.json` was started once more on a quiet machine, and stopped at 414 s with 1,363 of 3,000 cleared.

With [the reference schedule](reference-schedule.md), `siege-lost.json` ends within its limit: clearing p99 was 124 and 132 s, on quiet virtual machines of 8 cores. On separate machines it was
68 and 74 s, and every answer became final. Those are one run each at `c78aa8b` and `bd11b85`, with histories checked.

In 200 runs of `sim --kind standby`, 133 servers were lost and none of their answers fell. The rest had a lying standby. Two planted bugs are caught:
`standby-counts-at-once` in the first run, and `restarted-standby-forgets` in the 25th.

## What is left

- An overloaded judge guarantees a standby the rate of one party, while each of its servers' deadlines counts a rate of its own. The guide says to run one for each server that may be besieged.
- A standby is not paid. That is between it and its server.
- A lost server's offer stays listed until it lapses, and gateways pass over it by their probes.
- The explorer does not show which dissections were a standby's.
