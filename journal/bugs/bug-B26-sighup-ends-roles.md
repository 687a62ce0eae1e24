# B26: SIGHUP ended a server, a watcher or a replica

**Found by** an independent test that followed the manual as a newcomer would.

**How it showed.** The manual teaches SIGHUP as the way to have files read again. A role with nothing to read again died of it, silently. systemd takes that for a clean exit, so the unit left the role down.

**Cause.** Only a gateway, and a server with `--price-file`, caught the signal.

**Fix.** Every role catches it from its start. `up` and `demo` do not, since they belong to their terminal.

**Rejected.** `Restart=always` alone. A replica would still restart for nothing, and other supervisors would not have it.

**Cost.** A role that was started by hand outlives its terminal.

**Test.** tollgate `sighup_ends_no_role`.
