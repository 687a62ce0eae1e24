# Rejoining after a restart, a wipe or a rollback

Current in outline. Founding and restoring are replaced by [histories](histories.md).

This is the first rule. Since then [a voter is one incarnation](../bugs/bug-L1-same-name.md), and [an empty disk is no witness](../bugs/bug-L3-advice-that-loses-data.md).

## The problem

Raft assumes that a disk remembers. Ours may come back empty or as an old copy, and an old copy looks
exactly like an ordinary restart. So every boot is suspect. Take the gate out of the model and the
checker loses a committed entry in five steps with one wiped disk, and elects two leaders in one term
in five more.

A replica can have forgotten three things, and others may still be relying on each:

1. an **acknowledgement**, which a leader is still counting toward a commit that has not happened yet;
2. a **vote**, which a candidate is still counting;
3. a **term**, whose loss lets a deposed leader use it to commit.

## The first design, and why it could not be built

The plan was that a gated replica takes entries but does not count toward a commit, and opens when it
applies an entry that holds its boot nonce. openraft 0.10.2 counts every reply to an append, for
commits and for reads, and streams nothing to a follower that does not reply. Masking replies means a
fork of the library, or a second replication path in which the replica pulls the log. The second was
planned and dropped.

What removed the need: **once a replica is in a high enough term, its new acknowledgements are simply
true.** Only the old ones are lies. So it does not have to catch up before it counts. It only has to
learn a bound on what it forgot, its *floor*: a term and a log position. Until then it refuses every
Raft call, so there is nothing to mask. After that it moves to the floor's term, follows like any
laggard, votes only for logs that reach the floor, and campaigns and answers once its own does.
Catching up is openraft's ordinary replication, snapshots included. The nonce went too: any entry
appended after the request will do, and the reply to the request says which it was.

There are two ways to a floor (`crates/judge/src/rejoin/gate.rs`):

- **A roll call**, when all four peers answer: the highest term and log reported, provided that the
  same four processes also answered the call before. It needs no leader, so it covers a power cut. It
  covers the first boot as well, since every empty log is given the same founding entry.
- **A barrier**, when one is silent: the leader commits a blank entry with the three others.

## Less strict rules

Each row is a variant in `crates/judge/src/rejoin/model`, and a test fails unless the checker breaks it.

| Rule | What the checker found | Steps |
|---|---|---|
| No gate | An entry's third copy is wiped, and that replica votes with the two that never had it | 5 |
| Ask any three open peers | The silent one leads, still counts the old acknowledgement, and commits with one more | 5 |
| Ask three, one of them their leader (as Viewstamped Replication recovers) | The silent one is a candidate holding the forgotten vote. The replica helps the old leader commit; then the candidate wins without that entry | 8 |
| **Ask all four, once** (the first design's second path) | The entry reaches a peer just after it answers; the leader commits and is rolled back just before it answers. No answer shows the entry | 9 |
| Ask all four twice, without checking that the same processes answer | The same, in the second call | 13 |
| Learn the floor but keep the old term | A deposed leader commits with it | 9 |
| **Keep the first floor** (the first design again) | Safe but stuck: the highest log reported was an uncommitted entry on one disk, that disk is lost, and no candidate can ever reach the floor | 11 |

So the first design was wrong twice more. Both were suspected while writing down why the rule is safe,
and then confirmed by the checker. The last is why a replica that is behind goes on calling the roll
and keeps the lowest floor, and why a report never passes a floor on.

**No rule can wait for fewer peers** (argued, not checked). A committed entry may be on exactly three
disks. If the silent peers, and up to two of the replicas that have rebooted, come to three, those
three may be the ones: two rolled back and the others only cut off. The rejoining replica is itself one
that has rebooted. That leaves no silent peer, or one silent peer and three that are whole, which are
the two paths. With two replicas gone and a third restarted, or one gone and two restarted, it waits
and says why. Trusting a disk that is not empty would be wrong after a rollback, so that is left to
the operator, who can vouch for it.

**Voting can be less strict.** The floor alone makes a vote safe, and the model lets a replica that is
behind vote freely. The shipped gate still abstains until it has caught up, unless fewer than three
peers are open. The exception cannot be removed: after a power cut, the replicas whose logs merely lag
cannot be told from rolled-back ones, and there is no leader to catch up from.

## What was checked

The model is Raft with the shipped `Gate` in front of each replica. It checks three things in every
state: no replica that lacks a committed entry leads after it or could be elected; no term is won
twice; and, where marked, that a fault-free run from there commits a new entry and opens every gate,
whichever replicas are then gone for good (so long as they and the lost disks are a minority). A boot
picks any disk that the replica once had. Each search allows one proposal besides barriers and the
entries of new leaders.

| Replicas | Boots | Campaigns | Barriers | Roll calls | Power cut | Progress | States | By default |
|---|---|---|---|---|---|---|---|---|
| 5 | 1 | 1 | 1 | | | | 329,767 | yes |
| 5 | 2 | | 2 | | | | 63,559 | yes |
| 5 | 1 | | 1 | yes | | yes | 48,315 | yes |
| 3 | 1 | 2 | 1 | yes | | yes | 268,656 | yes |
| 3 | 1 | | | yes | yes | yes | 37,674 | yes |
| 3, from the first boot | 1 | 1 | | yes | | yes | 39,606 | yes |
| 5 | | | | yes | yes | yes | 3,894,403 | |
| 5 | 1 | 1 | | yes | | | 4,497,500 | |
| 5 | 2 | 1 | 2 | | | | 13,332,757 | |
| 5 | 2 | | 1 | yes | | yes | 16,971,122 | |
| 3 | 2 | 1 | 1 | yes | yes | yes | 28,863,685 | |

All are exhaustive, and none found a fault. The default set took 8 s on two cores and the rest 2 minutes
on eight threads, on a busy machine: `cargo test -p tollgate-judge --lib model -- --include-ignored`.

The bounds are small, and this is evidence, not proof. Five replicas with two lost disks, roll calls
*and* an election were not searched to the end. The model has no snapshots, no message that arrives
after its sender has died, and no delay between an append and its flush. It is a model of openraft, not
openraft; the tests with five real processes cover that gap only by sampling.

## Traps in openraft

- `initialize` campaigns even with elections switched off, so it cannot be used behind a gate.
- Metrics lag behind what a leader has already sent. A report must come from the core's own state.
- There is no call that raises the term. A vote request for a replica that does not exist does it.
- A follower forgets its leader's lease with its disk, so reads must not rely on leases.
