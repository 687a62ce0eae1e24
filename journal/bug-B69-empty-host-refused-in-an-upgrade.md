# B69: a host that joins an upgrade late, on an empty directory, is refused

**Open.** Found by an independent test of the operator's tools.

**How it shows.** A host loses its disk after replica 0 has taken the backup, and runs the upgrade on an empty directory, as the guide says. Once the backup is copied to it, the upgrade
refuses: its log "has gone on". Nothing is lost. Emptying the directory again, and starting the new release on it, gets round it.

**Cause.** The old replica takes a snapshot from its peers, at an entry just after the backup's. `find_loss` can read the entries that follow a backup, and excuse idle ones. It cannot read those that a snapshot has replaced.

**Not yet tried.** To skip the check for a directory that was empty when the command began would mend this case, but not a rerun after a kill, nor a replica that merely lagged. Comparing the snapshot's rows with the backup's would cover all three.

**Test,** expected to fail: `a_host_that_joins_an_upgrade_on_an_empty_directory_is_not_refused_for_what_its_peers_send`.
