# B70: `upgrade --undo` refuses a mirror that has merely been started

**Open.** Found by an independent test of the operator's tools.

**How it shows.** After an upgrade the mirror is started, and the judge is not. The replicas can go back, as the guide promises until the new judge has served. The mirror cannot, and is told to start on an empty directory. Its old files are still there.

**Cause.** `check_undo` takes the folder `state` as a sign that the mirror has followed the new judge. A mirror makes that folder at its first start.

**Not yet tried.** Ask, as for a replica, whether its log or its base has gone past the upgrade. Its archive may by then have been brought up to the backup, which the old mirror would have to accept.

**Test,** expected to fail: `an_upgrade_can_be_undone_though_its_mirror_has_been_started`.
