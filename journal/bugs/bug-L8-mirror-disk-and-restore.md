# L8: a mirror missed a restore, or blamed the judge for its own disk

**A damaged state.** With one bit flipped in a list of files, a mirror accused all five honest replicas of a wrong snapshot. It shares the replicas' store, so it now [does not start](bug-L4-journal-rot.md) on such a disk.
Before it files a charge of wrong results or rows, it also reads its whole state against the digests, and its base against the signed hash. If either fails, it ends with its own disk's error.

**Found by** the first survey's review of the operator's tools, with real processes.

**The base was never checked.** A flipped bit made a mirror report entry 268,439,989 as verified. `base` now has a checksum, its rows are hashed at every start, and a log that has been trimmed past it is refused.
The spare file of rows is deleted only after that.

**A missed restore.** A mirror that came back 8,192 heads after a restore took a snapshot of the new history, and kept rows of the old in its archive. Heads that are far apart prove no fork, and nothing looked at their epochs.
A mirror with any history now takes no snapshot of another epoch. It stops, with `restored` in its status, once a quorum has signed a later epoch and three replicas have for 8 s had no entries that lead there.
The wait lets a restore that can be proved get its evidence first. A new epoch whose entries do go on from the mirror's log is followed.

**Tests.** `tests::damage` in the mirror. Its random damages are to the state, the journal, the log and the base. Of 1,000, 512 kept it from starting. After the other 488 it made the signed hash of the rows, and accused nobody. That state has no tables' files, and that test also passes without these fixes.

`random_damage_to_any_file_of_a_mirror` damages every kind of file, the archive too, of a mirror that began from a snapshot. Of 1,000 damages, 647 kept it from starting. After the other 353 it made the signed hash, and accused nobody.
CI makes 100. Without the checks of the state and the base it fails at the 25th, where the mirror starts without its accounts and crashes.

**Cost.** A start reads the state and the base, and so does each accusation. The format of `base` has changed. A mirror that is away for a new epoch, until the entries are gone, stops even if nothing that it had was undone.

## An independent review

The first case was run again, after 260,000 claims: the mirror refused to start, and named the wrong list.

One flipped bit in `deviation.json` was still believed: a mirror that had caught replica 0 started with replica 1 as its deviant. That file now has a checksum. `a_mirror_does_not_start_on_a_finding_that_names_another_replica` failed without it.
The changes to the tests' `Running` only pass errors on, and weaken nothing.

## The archive's rows

SQLite has no checksums, so one flipped bit made the explorer show another id, amount or verdict.

**Fix.** Every table has a column that SQLite computes from all the others (`archive::checksums`). Each query is given a check for every table that it reads, so none can forget one.
A trigger checks a row before it is changed, or the new checksum would cover the damage.

**Tests.** `a_flipped_bit_in_a_row_is_refused`, `a_wrong_amount_verdict_name` and `a_damaged_row_gets_no_new_checksum`.

**Cost.** Nine bytes a row, and the archive's format is 4. An older one is refused. A sketch of the writer's statements, in memory, took 31 µs an answer with the trigger and 24 without; the real writer was not timed. `sqlite3 -readonly` still reads it, and checks nothing.

That left [the indexes](#the-archives-pages).

## A second independent review

The missed restore was run again on real processes. Its script forced 8,300 heads by ordering hashes, which are now paced, so the replicas were built to keep 16 heads and not 8,192.
The mirror stopped with `restored`, and had no evidence of a fork, so it was the case in which no head links the two histories. With the checks of the epoch taken out it skipped 1,083 entries, was ready, and showed an undone answer as final.

The checksums were read and not attacked. `a_flipped_bit_in_a_row` lost only its `should_panic`, and `a_write_that_finds_no_room` asserts what it did.

## The archive's pages

A damaged index, or a damaged value that a query selects by, hid a row: the query never came to its checksum. SQLite's `integrity_check` at each start would take minutes, and would miss damage while the mirror runs.

**Fix.** A layer between SQLite and its files (`archive::pages`) puts a checksum in the last 24 bytes of every page that is written, and checks it at every read, in the mirror and in the explorer.
That includes pages in the write-ahead log, which SQLite itself checks only when it recovers. The bytes are chosen to leave SQLite's own checksum of the frame unchanged, so `sqlite3` still reads both files.
The layer is unsafe code, since SQLite calls it from C.

SQLite takes damage to its log for the log's end. If those pages had been moved to the database, the frames that are left would hide some of them, and each page would still be whole.
A fourth file, `archive.sqlite-mark`, counts the checkpoints (`archive::checkpoints`), and such a log is refused.

**What is covered.** Any change to the bytes of a page, in either file and at any time, fails the first read of it. So does a page that the mirror wrote and that is found in another's place.
A log that is cut before any of its pages were moved gives an earlier archive, as it did.

**What is not.** A disk that returns an older, whole version of a page. Bad memory: a page that goes wrong before it is written, where only its rows' checksums help, and SQLite's shared index of the log, which it rebuilds at a start.
If the whole log is lost in the middle of a checkpoint, only the mirror notices, and not the explorer. Damage is found when the page is read, and no sooner.

**Tests.** `a_flipped_bit_in_an_index` lost only its `should_panic`. `damage` puts flipped bits, zeroed sectors and misplaced pages all over the database, and flipped bits in every frame of a running mirror's log.
All three failed with the check taken out. `checkpoints::tests` cut the log after every frame, and two of them failed without the mark.
The tests of the rows' checksums now plant their damage through the layer, or the page would be refused before the row.

The first version covered a logged page's number, which it read from the frame's header. This SQLite writes the header after the page, so no archive opened.

**Cost.** 0.6% of the file, a hash for each page that is read or written, and three more flushes for each 64 MiB of log. None of that has been timed. The archive's format is 5, and an older one is refused.
A mirror now stops on a damaged index that it would have written over. Whatever another program writes to the archive counts as damage.

### An independent review of the pages

It held. The unsafe code was read line by line, and nothing was changed.

- A writer that made a checkpoint after every second transaction was killed 576 times, and left the mark odd 237 times. It always opened again.
  Two readers meanwhile checked a whole table 2,891 times, and saw no damage. That experiment was not kept.
- `a_power_cut_that_tears_pages_while_they_are_moved` mixes old and new sectors all over the database. Both a reader and the writer open it, and find every row. No real power was cut.
- The explorer's tests pass on this layer.

`spoil` and `a_write_that_finds_no_room` assert what they did.

## On the shipped binary

Four tests now restore a judge of real processes: `restored_mirrors`, and `an_upgraded_mirror_stops`. The mirror runs through the restore, is down for it, is down for two, or has only an upgrade's unsigned state.
It stops each time, is not ready, and stays stopped after a restart. They found nothing to fix.

A head takes a second, so 8,192 of them take over two hours, and that wait has still not been run. Two restores from fresh backups give the mirror the same view: no head contradicts its own, and no entries lead to the new epoch.
It stops with `restored` and no evidence, and skips nothing.
