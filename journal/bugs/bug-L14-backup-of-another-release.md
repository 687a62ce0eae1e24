# L14: `restore` confirmed a backup that no replica could run

**How it showed.** `operator restore` took a backup of the previous release, and exited with 0. The replica that was started on it stopped, and said "give this replica its own data directory".
That advice made five empty disks, which founded a new judge under the same id. `operator wait` passed, and a balance of 5,000 was 0.
The directory bore the new release's mark, so the old release refused it too.

**Found by** a tester of the operator's tools.

**Cause.** A restore compared the cluster's id alone. A replica compares the whole genesis and the rules' format, which are in one row of the state.
So a cluster file with an edited setting did the same. The replica gave one piece of advice for all three causes, and it was right for none of them.

**Fix.** A restore holds that row to the replica's own check (`rules::check_genesis`). The refusal says which of the two differs, and what to use instead. The backup's format is unchanged, so older files are told apart too.

A restore that fails now removes its rows and its mark, so the right release can restore into the same directory. It leaves the empty file `restore-unfinished` on purpose.
With nothing there, an operator who missed the refusal and started all five would found the empty judge after all ([L3](bug-L3-advice-that-loses-data.md)).

A replica and a mirror that cannot use their data now say to keep it. Both used to ask for an empty directory.

**Tests.** In judge, `a_backup_that_no_replica_could_run_is_refused_and_leaves_room_for_any_release`.
With real processes, `a_replica_that_cannot_run_its_state_says_to_keep_it`.

**Cost.** None was measured. There is still no converter, so a backup needs a release with the same rules.

## A tester's attack

Two kinds of refusal left no mark, and all five then founded an empty judge: a mistyped `--dir`, and a data directory with `lost+found` in it.
The command now makes its mark before it does anything else, and a new volume counts as empty. So a restore that is refused because a replica is running leaves the mark too, and says so.
judge `a_new_volume_takes_a_restore` and tollgate `a_restore_that_finds_no_cluster_file` show those.

Another tester then put a replica's files back beside such a mark. The replica advised a restore, which erased them. A restore now refuses a directory on which a replica has run, mark or no mark,
and the replica says to remove the mark. `a_replicas_files_beside_a_failed_restores_mark_are_kept` shows it.
