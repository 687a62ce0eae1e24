# Mirrors

Current. In a private market, only an admitted mirror now checks [sealed-evidence](sealed-evidence.md).

**Decision.** A mirror runs the replica's own state machine on a log that three replicas have signed, and compares heads. Its evidence is a
signed state and the log since. It stops for three deviant replicas, and not for one. A watcher confirms all that a mirror sends with one hash from the judge.

The problem: five replicas had to be believed, and every claim's tokens went from the judge to every watcher, which [capped a fleet's purchases](fleet.md).

## One state machine

`judge::Learner` is the replica's `state` module without Raft: the same checkpoints, paging, hash chain and feed. A second implementation would also find bugs
in the rules, but every difference would be a false alarm, and 14 million answers would need a second store. So a mirror shows that the judge ran *this* code, and
not that the code is right. The first hash of the log names the version of the rules. A mirror of another release therefore finds no log to follow, where it would have accused everyone.

Signatures come first and fix the hash of the next stretch, so entries can come from anybody. This needs [two hashes in a head](signed-log.md). With one, a
relay that garbled an entry would look like a judge that gave a wrong verdict.

## Evidence

A wrong result can only be shown from a state that the reader believes. These were weighed, and only the last was built.

| Option | Why not, or why |
|---|---|
| A Merkle tree over the state, so that evidence is one entry and its rows | Every write in the judge would pay for a path, inside the 1 ms |
| The whole log from the genesis | It grows for ever, and a late mirror does not have it |
| The mirror's own checkpoint | Nobody has signed it, so a mirror could frame an honest judge |
| **The last snapshot that three have signed, and the log since** | It costs the judge only the snapshots that new mirrors need anyway. The file is as large as the state |

The mirror writes its own rows to a file whenever three replicas sign the same hash, and can then drop older log. An idle log has tiny entries, and would
have gone 13 million of them between snapshots, each indexed in a mirror's memory. So the leader also orders one after a million entries.

Forks and forged acts need no state, and their files are a few kilobytes. Two heads that differ only in their results are *not* accepted as a fork: three liars could then frame the one honest replica.

## One deviant

If a mirror stopped at any wrong signature, one replica could stop every mirror, and with them the explorer. So it saves evidence, alerts, and no longer counts that replica.
It stops when no quorum is left. It waits two seconds before it writes, so that one file names all who signed the same.

## Watchers

The first plan was to confirm a transcript with the judge before challenging it. That stops a mirror from framing a right answer. It does not stop one
from *hiding* a wrong answer, by showing a right run in its place, and then the buyer loses. Spot checks would catch that only on average.

So the rules keep one running hash of all claims, and the overview tells it. A watcher asks once a second, and releases the claims that it has been sent only if they have that hash.
A mirror can then only be late, and being late is easy to see. The judge pays one hash for each claim. Overturnings still come from the judge, since a false one would make a watcher skip an answer.

## Measured

All on one 32-core machine that other work kept at a load of 30 to 105, with the optimised development build. The mirror was held to two cores, which it shared with the parties, and kept its archive.
One run each, with two million answers filed beforehand.

| | Mirror's CPU | The busiest replica's | Most behind | Peak memory |
|---|--:|--:|--:|--:|
| `storm.json`, 100 s | 17 s | 43 s | 1.0 s | 624 MiB |
| `market.json`, 240 s | 90 s | 132 s | 1.5 s | 872 MiB |

Lag is in log time, sampled five times a second. That `market.json` run missed its limit, with 5,168 purchases unfinished, so the mirror was fed 1,760 claims a second and not 2,300.
A second run, at a load of 100 to 118, missed it by 111,600. The mirror then took 71 s of CPU, and was at most 5.5 s behind.

On a quiet machine it [kept up with 2,300 claims a second](../runs/benchmarks.md#what-audits-the-signed-log-and-a-mirror-cost) for 25 s, on under half a core.

**It cannot keep up with the judge's top speed.** The backlog is filed at about 16,000 claims a second, and the replicas share those signatures. In a first run of `storm.json` that left the mirror
61 s behind, and it had caught up before the run did. `load` now waits for it before time 0. Fourteen million answers have not been run with a mirror.

200 feeds of claims at 1,000 purchases a second, for 20 s, over loopback, at a load of about 20. This mirror was not held to two cores.

| Their source | The five replicas, cores | The mirror, cores | The oldest claim on arrival |
|---|--:|--:|--:|
| None, before and after | 3.35 and 3.27 | 0.17 and 0.18 | |
| The judge | 3.57 | 0.17 | 0.09 s |
| A mirror | 3.21 | 0.36 | 3.1 s |

The fleet, where the limit was the network, has not been run again.

**Kills.** A mirror was killed 140 times at random during `peak-faults.json`, beside one that was left alone. Both verified all 18,219 entries. Their archives had the same answers, accounts, tokens and games.
That run itself failed, with 12 forfeits by honest watchers, at a load of over 100 and with no cores set aside for the replicas. The cause was not traced.

## Altered replicas

`testing/planted mirror` builds replicas that break the rules, and runs them beside an honest mirror. `tollgate verify` accepted each file.

| Alteration | Who | The mirror | Evidence |
|---|---|---|--:|
| Upholds a wrong step | All five | Stops, and names five | 15 KB |
| The leader forges an issue of credits | All five | Stops, and names five | 2.6 KB |
| Issues one credit too many | All five | Stops, and names five | 5 KB |
| Upholds a wrong step | One | Names it, and goes on | 14 KB |

A rollback and a fork need no altered code. The tests put five real replicas back on old disks, and start two copies of one cluster.
