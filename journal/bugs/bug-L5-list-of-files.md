# L5: a damaged list of files, or a missing file, made a replica deny acknowledged claims

**How it showed.** After 260,000 claims, one bit was flipped in `keyspaces/4/v2`. The replica started, deleted that table's file, and said that 13 of 20 acknowledged claims were missing.
With the table's folder gone it denied all 20. `operator backup` saved that state.

**Found by** the first survey's review of the operator's tools, by damaging files.

**Cause.** `lsm-tree` writes a checksum of the list and never checks it, and deletes every file that is not listed. `fjall` deletes a table that has no list, and we then made a new one.
`backup` threw away the one hash that it asked for.

**Fix.** The digests and the backup's check of [L4](bug-L4-journal-rot.md) refuse both states. So that a refused disk loses nothing more, `os::inspection` looks first: every table must have its folder, every list its checksum, and there must be a journal.
A state with generations of which none is `chosen` used to be deleted, and is now refused. A file named `unfinished` tells that apart from a kill during the very first start.

**Tests.** `a_state_with_a_wrong_list_or_a_missing_part_is_refused_and_loses_no_more_files`, `a_kill_while_the_first_generation_is_made_is_not_damage`, and those of L4.

**Cost.** As L4. `os::inspection` knows the layout of `fjall` 3; if that changes, no state opens in any test.

## An independent review

The look at the lists raised no false alarm in [the kills of L4's review](bug-L4-journal-rot.md#an-independent-review), ten in each series of which fell in the first 80 ms of a start.
By reading, `lsm-tree` flushes a list before the pointer to it, and replaces the pointer in one step.
