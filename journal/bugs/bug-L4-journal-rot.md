# L4: one flipped bit in the state's journal gave other verdicts and balances

**How it showed.** One bit was flipped in a row's header in `state/0/0.jnl` of a stopped replica. It started, was ready, and had lost the games of 20 overturned answers.
Two wiped replicas then took its snapshot, and `operator hashes` advised wiping the two that were right.

**Found by** the first survey's review of durability, by flipping bits.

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
| Nobody that answers holds the entry, and no log has grown for a second | Installs only an anchor |

An entry is committed on three disks, and any two may be lost. The third then has the only copy, and two laggards must take it or the judge is gone.
At first they took it on its sender's word. Now they take [its anchor](#the-only-holder).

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

## The only holder

**How it showed.** With two replicas down and two behind the log, the fifth one's snapshot had no witness. A row that had gone wrong in its memory was copied, whether it was still unsaved or had been written with a digest to match.

**Why nothing less will do.** Such a row looks right to its own replica, and nobody else can be asked by then. So the holder must be able to make rows that were compared earlier, and must have the log since.
Rebuilding from its last checkpoint misses a wrong row that was written. A digest in the heads would show wrong rows but give no right ones, and would save every open dispute each second.
A second copy of the state would double the disk. Only the rows that have changed since need keeping.

**The fix.**

1. The leader has all replicas make a checkpoint at one entry: after 64 MiB of log if it is calm, and in any case after seven eighths of the retention. An entry that hashes the state is one too.
2. They compare its digest. A replica that three peers agree against stops. One that two peers agree with makes that checkpoint its *anchor*.
3. Each later checkpoint first saves the rows that it writes over (`os::undo`). Neither the log nor a file of pruned rows is dropped past the anchor.
4. A leader that sees no other holder sends the rows at its anchor, and that digest. So does one whose receiver found no witness.
5. The receiver makes the digest of what arrives. It installs an anchor only when it would once have taken the sender's word, so a thief gains nothing. It then runs the log since for itself.

| What went wrong in the only holder | What happens |
|---|---|
| A row in memory, after the anchor | The laggards make the right one from the log, [if they come together](#an-independent-review-of-the-anchor) |
| The same, and it was written with a digest to match | The same. The holder's anchor does not move past it, and it stops at the next comparison if three peers are up |
| A row of the anchor, on the disk or on its way out; or the way back to it | The laggards refuse, and the judge waits for another holder. That is a third fault |
| An entry in its log | The log's checksums stop it |

**What is not covered.** The digests find accidents, and the receiver takes the sender's word that a quorum had that digest: [a thief](bug-C2-stolen-key.md) can still make one up.
A replica that has lost `log/` and kept `state/` has no log from its anchor. Its last checkpoint is its anchor until the next comparison, which an idle judge makes in eleven minutes.
The same holds once the folder `undo` is gone, which is how an operator has the last copy taken as it is.
A holder with a wrong row and two right laggards are no quorum either way. All three go on until a fourth replica returns.

**Tests.** `wrong_rows_are_not_copied_from_the_only_replica` lost only its `should_panic`. It changes the disk, so `a_row_that_its_one_holder_wrote_wrongly` has the row go wrong on its way there, with and without a power cut.
Both failed when the sender's word was taken, and `a_replica_that_writes_a_row_wrongly_stops` failed without the comparison. `the_rows_at_the_anchor_outlast` tests the real store,
`two_laggards_and_two_empty_disks` five real processes, and `after_a_salvage_the_empty_disks` a snapshot after a salvage.

At first the common checkpoint was ordered right after one of the leader's own. With a short log that doubled their number, and `a_follower_that_is_down_has_nobody_hash_anything` failed. It now goes by the log alone.

Going back to the anchor takes Raft a few more round trips. With two silent peers that made the simulator's judge miss its pace by 20 ms, in one run of 300.
A laggard waited a second for those peers, and then another before it asked its witnesses again. The two now overlap: `two_laggards_beside_two_silent_replicas`.
The wait was older than the anchor. At `551bab3`, `sim --seed 890037172` missed its pace by 20 ms too: two laggards could reach only their new leader, and waited 3 s for witnesses.
Other changes have since altered that seed's run, so it does not show the cure.

**Cost.** None of it has been timed.

- Each checkpoint writes one more file, with the rows that it replaces and the keys of those that it adds, and makes two more flushes.
- About one checkpoint in eight falls on all five replicas at once, and is saved in one go. In a storm that stops the rules, once in 448 MiB of log.
- Pruned rows leave the disk at the next anchor, and not at the next checkpoint.
- While no three replicas agree, the log is not purged and the files of `undo` pile up.
- The only holder has each file of `undo` open while it sends, and each laggard runs the log since.
- The log has a new command, the data directory's format is 5, and three messages between peers have changed.

### An independent review of the anchor

**The way back was held in memory, once for each laggard.** If the anchor falls in a storm, that is every dispute that was open there, beside the holder's own copy. While no three replicas agree it has no bound.
The files are now merged as the rows are sent. `the_way_back_to_the_anchor_is_read_only_as_its_rows_are_sent` failed without that: all 8 MB were read for the first row. No real process was measured.
The review also found that [rows out of order crash a receiver](bug-C19-snapshot-out-of-order.md).

**What held.** The first two were experiments on five replicas in memory, and were not kept.

- The power was cut at over 60 points of an anchor's hand-over: to the holder, one laggard, both, or all three. The other two came back empty. The judge recovered each time, with its last answer.
- With one replica down, the leader or a follower wrote a row wrongly, or its disk hung. The other three went on purging.
- Five real replicas had the storm of 8,000 wrong answers with no backlog, on eight cores of a busy machine. None called itself deviant, and the largest took 454 MiB.
- The outside check's `lose-two` and `mirror` held.

**What is left.**

- A laggard that comes later than the other gets no anchor, since the first is a witness by then. If the holder has a wrong row, the two contradict each other and the judge waits. That is a third fault, and nothing wrong is copied.
  With a fourth replica back the judge committed again, and the late one was served once all were.
- A rotten file of `undo` is still found only when it is needed. A start could only stop a replica whose rows are whole, or take them on its own word, and the next anchor deletes the file.
  With any one bit flipped it gives an error that says what to do, or rows in order for the digest to judge: `a_way_back_with_any_bit_flipped`.
- A thief that leads can order no checkpoint, and so keep all from purging, or order one in every entry. It could already fill their disks, and have them hash their rows.
- The simulator's `faults` broke its pace by 20 ms at seed 1298 too, before the two waits overlapped. Since then that seed's longest freeze is 5,000 ms, which is just the limit.

`purges_its_log` waits for more than it did. The stores of the tests and of the simulator only gained anchors, and `os::damage` prunes as before.
