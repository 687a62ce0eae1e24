# B69: a host that joins an upgrade late, on an empty directory, is refused

**Found by** an independent test of the operator's tools.

**How it shows.** A host loses its disk after replica 0 has taken the backup, and runs the upgrade on an empty directory, as the guide says. Once the backup is copied to it, the upgrade
refuses: its log "has gone on". Nothing is lost. Emptying the directory again, and starting the new release on it, gets round it.

**Cause.** The old replica takes a snapshot from its peers, at an entry just after the backup's. `find_loss` can read the entries that follow a backup, and excuse idle ones. It cannot read those that a snapshot has replaced.

**A fix that failed.** The upgrade noted where each log ended before it ran the old replica, and excused a snapshot that came later. An independent test broke that twice. Given a stale backup by mistake, such a host converted it and counted as whole.
And a rerun after a kill was still refused.

**Fix.** On a host whose directory is empty, the old replica runs on a scratch folder, which is then removed. The directory stays empty, and the new judge refills it.

The script that gives it a stale backup expects a refusal, and so still fails. The upgrade now succeeds there, and converts nothing.

**Cost.** That disk counts as lost until it is refilled. A replica that was so far behind that it needed a snapshot can still be refused, and loses nothing. The refusal says what to do.

**Test.** `a_host_that_joins_an_upgrade_on_an_empty_directory_is_not_refused_for_what_its_peers_send`.
