# L4: one flipped bit in the state's journal gave other verdicts and balances

**How it showed.** One bit was flipped in a row's header in `state/0/0.jnl` of a stopped replica. It started, was ready, and had lost the games of 20 overturned answers.
Two wiped replicas then took its snapshot, and `operator hashes` advised wiping the two that were right.

**Cause.** `fjall` takes a header that it cannot parse for the end of the journal, and cuts the file in silence. Tables that were already in files kept their later rows.
The position went back, and the log was applied over rows from its own future. Nothing of ours checked the result, and replicas never compared their hashes unasked.

## The fix

1. **Every checkpoint carries a digest of each table** (`os::digest`): a count, and the sum of the rows' hashes. A checkpoint reads the rows that it replaces, deletes or prunes, and adjusts the sum.
   Pruned rows are outside the digest, whether or not a file still has them. A snapshot's digests are made as it arrives.
2. **A store reads every row when it opens,** and refuses to open unless the digests match. An earlier checkpoint that is whole is accepted: it is an old disk, which the rejoin rule covers. A mirror has the same store.
3. **Every export checks itself** in the same way. So a state that goes wrong under a running replica ends in an error, and is not hashed, sent or backed up.
4. **Replicas compare hashes every second** (`comparison`): the latest head, and the latest hash of all rows. One that three peers agree against stops, and leaves a file that keeps it from starting.
5. **A snapshot's last head is held against the peers'** before it is installed. If any peer made another head of that entry, three must have this one.
6. **A backup** is of an entry at which all replicas hash their rows. It is saved only if three gave the hash of what arrived.
7. `operator hashes` and the message for a failed disk no longer advise emptying anything.

8. **A snapshot for a lagging replica** needs [other replicas' hashes of its rows](#snapshots).

## Tests

`os::damage` builds a state that has been flushed, compacted and pruned, with a sealed journal and an open one. CI damages it in 120 seeded ways. With `DAMAGES=3000`:

| File | Refused | Unharmed | An earlier checkpoint, whole | Wrong rows |
|---|--:|--:|--:|--:|
| A journal | 428 | 2 | 70 | 0 |
| A table's file | 492 | 8 | 0 | 0 |
| A list of files | 415 | 85 | 0 | 0 |
| The pointer to that list | 490 | 10 | 0 | 0 |
| The names of the tables | 500 | 0 | 0 | 0 |
| `version`, `lock`, `chosen` | 306 | 0 | 194 | 0 |

The damages are a flipped bit, a zeroed sector, a cut, a missing file and a missing folder. The last row's 194 lost the whole generation's folder, and opened empty.
Real processes had 75 more damages, to the log as well, after 160,000 claims: 67 stopped with "the disk has failed", and 8 rejoined with their peers' hash. Without `state/`, a replica whose log had been purged stopped.
`paused::comparison` has the tests of 4 to 6.

## What it cost

- **A start reads the whole state,** a thread for each table. With 700,000 short answers (251 MB), on four cores and with the files in the system's cache, opening and checking the state took 0.6 s and the whole start 0.9 s.
  That grows with the state, and a cold disk is slower. It has not been measured at 14 million answers.
- A checkpoint reads each row that it writes over, and each row that it prunes.
- Four small calls a second from each replica, and one more request between peers.
- The data directory's format is 3. An older one is refused.
- A backup needs three replicas to finish hashing, where it needed one.
- Damage to a row that nobody would have read now stops the replica at its start.

## An independent review

It looked for false alarms, and found none.

- **Five real replicas had 43 faults in 110 s:** kills of the leader, of followers and of all five, and two wipes. There were 62,198 claims and 500 disputed answers, with 1 MiB of log and tokens kept for 1 s.
  Meanwhile 67 prunings, 34 hashes of all five and 36 backups succeeded. In 95 starts and 20 installed snapshots no replica refused its state or stopped, and the mirror accused nobody.
  `load` itself failed that run: its checks were slow on four shared cores, and its checker takes pruned games for lost ones.
- **The store alone was killed 446 times** over 1,217 checkpoints of about 4 MB, with prunings, deletions, exports and turns of the journal. It always opened, and never behind a checkpoint that had returned.
- After a `vouch`, a `salvage`, a restore and a lost `log/`, the hashes agreed and no replica called itself deviant.
- A replica whose state was gone under a purged log stopped while starting Raft, so it answers no roll call and never counts as a whole disk. One given an earlier state that its log still reached rejoined.

`an_answer_is_not_read_from_the_disk` had come to pass without any warming, since opening reads every row. It now also tests the warming alone, and was seen to fail without it.

Not tried: a real power cut, and the time that a checkpoint takes to read a very large pruning. Three replicas with the same wrong state do stop the two right ones, whose disks are kept.

## Snapshots

At first a snapshot was vouched for only by heads, and by its sender's digests. Rows that had gone wrong in the leader's memory were copied, and so was whatever [a thief](bug-C2-stolen-key.md) sent.
Replicas make their checkpoints at different entries, so nobody else had a hash of the leader's.

**The leader now sends rows that others can hash** (`raft::choosing`).

- If it can commit, it commits an entry at which all hash their rows, and sends those.
- With two replicas down it cannot, until the snapshot is installed. It then takes the latest checkpoint of any replica that answers. Each holder runs its own log from its own checkpoint to that entry,
  in a second machine that writes nothing (`state::replay`). That needs no commit, and works after a restart, when neither holder knows what is committed.

**The receiver hashes what arrives, and asks the other three** (`witness`).

| What it hears | It |
|---|---|
| Two have the same hash, which makes three with the sender | Installs |
| Fewer do, and one has another hash | Refuses |
| One has the same hash, and none has another | Installs |
| None has a hash, and one holds the entry | Refuses |
| Three that have rejoined, itself included, lack the entry. So it was never committed | Refuses |
| Nobody that answers holds the entry, and no log has grown for a second | Installs, with a warning |

**With what a holder keeps today, no rule can do without the last row.** An entry is committed on three disks, and any two may be lost. The third then has the only copy, and two laggards must take it or the judge is gone.
They hear the same whether its rows are right or wrong: one replica has the entry, and no other. `with_two_replicas_down_two_laggards` needs them to install, and
`wrong_rows_are_not_copied_from_the_only_replica` needs them not to. The second is an expected failure.

That is no proof that it cannot be fixed. The two histories would differ if each replica also kept rows whose hash three had signed, and the log since: laggards could start from those, as a mirror does.
That takes a second copy of the state, which the store cannot keep across a restart, and a log that is never purged past it. It has not been built.

**Designs that were dropped.** A running digest of the rows at every head would have the rules save every open dispute each second. A sum of hashes is also no defence against a thief.
Hashing at once, without an entry, fails when a new leader has applied less than its follower.

**Tests.** `paused::snapshots`, and the two former expected failures `a_snapshot_whose_head_is_right` and `a_follower_installs_no_snapshot`. Six of them fail if the receiver heeds no witness.
If the leader sends its own checkpoint, as it used to, the judge of `after_a_power_cut_two_holders` never recovers.

Real processes had 60 MiB of claims with one replica down, and then lost two disks. All five served 2.1 s after the three had started, and had one hash. They also recovered when the two holders were restarted too.

**Cost.**

- Each snapshot has every replica make a checkpoint and read its whole state. In a storm that checkpoint saves every open dispute, and the rules wait. A follower that is down causes none,
  and after a snapshot that was sent in vain the leader waits, for up to 8 s.
- A replay holds up that replica's checkpoints. In a storm it is [preceded by one](#an-independent-review-of-snapshots).
- If the only two holders disagree, the judge waits for a third replica where it used to go on. A holder whose disk hangs costs it 15 s or more.
- Two more calls between peers, and a field in a snapshot's parts. Replicas from before this cannot exchange snapshots with these. Nothing changes on disk.

### An independent review of snapshots

It looked for a judge that never recovers, on five replicas in memory, and found three with no more than two faults. Each needs two laggards. All are mended.

| The fault, beside one other | What went wrong | Now | Test |
|---|---|---|---|
| The other holder's disk or rules hang | It said for ever that it was making its hash, so every snapshot was refused | After 15 s without a step it is silent, and counts as down | `a_holder_that_answers_calls_and_hangs` |
| The leader cannot reach the other holder, whose checkpoint is later | The leader chose the same entry for ever, and the laggards heard that a holder was past it | A receiver passes on how far its witnesses were | `a_holder_that_the_leader_cannot_reach` |
| The leader's disk hangs | Nothing was committed, so it was not stuck, and it kept the lead | It gives way after 15 s without a step | `a_leader_whose_disk_hangs_gives_way` |

**A replay held a storm twice.** Beside 282 MiB of open disputes it took 400 MiB more, and the leader made one for each laggard. Any member could ask for one. In a storm a holder now makes a checkpoint of what it has applied,
and replays only the rest. That took 141 MiB, and gave the same hash. Both figures are from one run in memory; no real process was measured. The test is `a_holder_saves_a_storm`.

Each of the four tests failed without its fix. Every pair of seven faults was then tried on two holders, with one laggard and with two: down, a hung disk, hung rules, a hung log, unable to call, restarted and emptied. The judge recovered from each, in 38 s at worst.

An install of five minutes with two replicas down held: `with_two_replicas_down_an_install_of_five_minutes`. The two former expected failures lost only their `should_panic`, and `a_follower_that_takes_half_a_minute` has the same numbers.

**Two silent peers were waited out again and again,** a second each time, and the simulator's judge fell behind its pace in one run of 300. The receiver now asks about rows and heads side by side, and asks each witness in its own time.
`the_leader_and_the_laggard_each_wait_only_once` failed without that.

**Cost.** A witness that makes no step for 15 s no longer holds a snapshot back. A member can have a peer make a checkpoint whenever 4 MiB of open disputes are unsaved. One answer between peers has changed.

## An independent review of the checkpoint in a storm

It held. With about 4,000 disputes open, a witness was asked for a hash while its disk was stalled, with and without an earlier checkpoint under way, and a later one was ordered behind it.
The disk then went on, or the power was cut, once just after the witness's own checkpoint. In all four cases its rows came to hash like the others'. That was on the store in memory, and the experiment was not kept.
