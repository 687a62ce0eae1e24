# Upgrades

Current.

## The problem

Every release refused the data of the one before it, and nothing converted it. An outside trial stopped a market of `4071d756` with answers pending, and found no way to go on under other rules.
The rules had changed their version 25 times in four days, so this would have stranded every user at every release.

Three things make it harder than rewriting rows:

- Five stopped disks have five different checkpoints, and only the old rules can apply the log since.
- The rules' version is in every link of the log's hash, so no chain can cross an upgrade.
- Deadlines run in log time. Any tick while parties are locked out is taken from an honest party.

## One backup, by the old binary

| Way to one agreed state | Why not |
|---|---|
| Keep the old rules in the new binary, and apply each log's tail | A second copy of the rules for every release, for good |
| Dress the longest log up as a mirror's, and have the old `mirror` apply it | No ticks and no network. But somebody must first choose among five logs, which is all of recovery again, and it rests on a mirror not checking its own disk |
| **Start the old replicas once more, and run the old `operator backup`** | Chosen. The old code decides what is committed, and three replicas confirm the file's hash |

Only the last was built. Its difficulty is that the old binary has no switch to shut parties out or to stop its clock.
A private port on loopback would shut them out, but the leader would tick: on five hosts, for as long as the operator takes to reach the last one.

The old leader dials its own port for parties, and stops the clock while that fails. Linux lets a TCP socket bind to a multicast or a broadcast address, and refuses every connection to it.
So each replica gets `127.255.255.255`, the loopback network's broadcast address, and a port of its own, since peers know each other by their addresses. Log time then stands still through a whole run.
The first version used `239.255.0.N`, and the figures below are of that. The kernel refused those dials before it sent anything, but an upgrade has no business dialling an address outside its machine.

The probe takes up to 500 ms to stop the clock, and a new leader waits 500 ms before its first tick, so a tick could slip through. The backup therefore waits a second, and a disk may have 250 ms of ticks after it.
Any act after it, or any more time, refuses the upgrade. **A later release must keep that probe's effect, or offer a switch.**

## The new chain

It begins with a hash of the converted rows, and one of those holds the old chain's end. Entries, heads and terms go on counting, and the epoch stays. So a watcher's bookmark still holds.

A mirror proves a wrong result from a state that three replicas have signed. Nobody has signed the converted one. The first idea was to let mirrors join by a snapshot, as new ones do, but they would skip the first seconds, in which the open games end.
Since every signed head covers the hash of those rows, they need no signature, and evidence can start from them. That costs a second pass over the backup, since the chain's row comes before the rows that it hashes.
A mirror whose owner is not given the backup still joins by a snapshot, and keeps its archive.

## The grace

To add it to each deadline would rewrite every dispute, and a receipt has its window signed. So the rules count a grace down, and ticks use it up before they move log time: one row and three lines.
Heads are cut for each second of it, or no mirror would be ready until it was over. The default allowance is 4 hours, in which no answer would become final, so the grace is at most 10 minutes.

## Kills

A directory is sealed by renaming its mark, which no release then opens. The seal names the backup, so a second run cannot mix two.

`testing/kill-upgrades.py` ran 25 upgrades of the `4071d756` fixture, and killed them 254 times: the command 216 times, one old child 16 times, and all at once 22 times. 54 kills fell during the backup, 11 after it, and 189 while converting.
All 25 judges came up with every answer, equal hashes, and the same log time, 56,543 ms. A unit test stops after every pair of the 14 changes to a directory. Power cuts were not tried.

## What a test on real processes found

**Going back lost data in silence.** The guide said to run the old program on `before-format-6`. A judge did, and sold five more answers. The next `upgrade` saw its own mark above, and said that there was nothing to do.
The new judge then served the stale rows: the five were gone, and an overturned lie was pending again. The cause was two runnable states in one directory.
To compare the old files' times at each start would only detect that, and `up` has no `--data` to go back with. So the kept folder now has a mark that no release opens, and `--undo` swaps the two.
It also ends a dead end: once replica 0 had converted, nothing could take a second backup. 218 kills of 12 undos lost nothing.

**Five empty directories were founded after all.** With a wrong `--data` on every host, the old binary founded a judge, as it always did, and the upgrade made that a whole one with no operator's order.
No host sees the other four disks, so the backup is judged: one with no account and no log time is refused.

**A copy of a market waited for ever,** since the old judge wanted a salvage. The upgrade now stops and says so, and `--accept-loss` has the old binary do it.

An old mirror that runs beside the new judge takes a snapshot that it cannot read, and stops. It is then ahead of the backup, and must be upgraded without it. Old parties went on trading, and overturned a lie.

Two markets were killed under load with 12 games open, one of them on SmolLM2, and two replicas were killed again during the grace. The ledger had the clients' 1,373 purchases and no other, and all 38 lies fell by a step.
Slow, cut, empty and stale copies of the backup, full disks, lost disks and a relocated replica cost only time.

## Two million answers

Each had 100 + 28 tokens, and the backup 1.2 GB. Five replicas were upgraded as on five hosts, all on 8 shared cores, by the test profile's binary. Replica 0 was on a disk, and the others in memory.

| | Time | The command's peak memory |
|---|--:|--:|
| Replica 0: start the old judge, back up, check | 16 s | |
| Replica 0: convert | 7 s | 178 MiB |
| All five, with the copies | 35 s | |
| A mirror; its first start | 6 s; 7 s | 118 MiB |
| Until the new judge serves | 3 s more | |

## Older releases

`b373414` (rules 30) differs from 35 by added fields, so its step walks each row and inserts them. Its log and its archive have frozen readers of their own.
Its manifests name no tokenizer, and no gateway sells such a model. So the operator may register one again, once, to add that.
Besides its fixture, a judge of that release with 34,000 open games on one answer was upgraded, and a mirror then read every game from the new rows.

`81b9cd0` (rules 10) was first refused, and [is now converted](upgrade-from-the-oldest.md).

## Every stored file

| Who | File | Its version | If it cannot be read |
|---|---|---|---|
| Replica, mirror | `state/`, `log/`; a mirror's `base*` and `deviation.json` | The directory's `format-N`, and the rules' in the rows | It stops, and says why |
| Replica | `attendance` | The directory's | A warning. It is only a hint |
| Mirror | `archive.sqlite` | `user_version` | It stops, and says why |
| Mirror | `evidence-N` | The rules', after its first line | Refused. A fork verifies under any rules |
| Operator | A backup | Its first line, and the rules' in its rows | Refused, with nothing changed |
| Anyone | `cluster.toml`, keys | `version` | Refused by name |
| Anyone | `relocations/` | `version` | A warning |
| Watcher | `checked-*` | Its first line | A warning, and every open answer is checked again |
| Buyer | A saved proof or receipt | `format`; the signing string | Refused |
| `up` | `plan.json` | `format` | Refused by name |
| Anyone | Cached weights | In the name and the header | Imported again |
| Server, gateway | The outbox; `gateways/` | A record's or a name's first byte; `ADDRESS.format` | A warning by name |
