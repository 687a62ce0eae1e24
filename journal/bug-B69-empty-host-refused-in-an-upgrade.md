# B69: a host that joins an upgrade late, on an empty directory, is refused

**Found by** an independent test of the operator's tools.

**How it shows.** A host loses its disk after replica 0 has taken the backup, and runs the upgrade on an empty directory, as the guide says. Once the backup is copied to it, the upgrade
refuses: its log "has gone on". Nothing is lost. Emptying the directory again, and starting the new release on it, gets round it.

**Cause.** The old replica takes a snapshot from its peers, at an entry just after the backup's. `find_loss` can read the entries that follow a backup, and excuse idle ones. It cannot read those that a snapshot has replaced.

**Fix.** The upgrade notes where each log ends before it runs the old replica. If that was no later than the backup, a snapshot that has come since is no loss. The replica was closed to parties all that time,
so the snapshot can hold an act only if another replica was open. That one has the act in its own log, and its own upgrade is refused. This covers a replica that merely lagged, too.

The note is kept in memory only. On disk it would also cover a rerun after a kill, but nothing could then tell that the old judge had not been opened in between. Such a rerun is still refused, and loses nothing.

**Test.** `a_host_that_joins_an_upgrade_on_an_empty_directory_is_not_refused_for_what_its_peers_send`.
