# K3: log time gained 4 s while a recorder got no reply (open)

**Found by** [the black-box check](eighteenth-check.md), in `rush`, seeds 424139 and 480318.

**How it showed.** The recorder got no reply from any replica for 11 s, and log time gained 4 s meanwhile.

**Cause.** Not traced. The check takes one recorder's silence for an outage of the parties' port, so a starved recorder would look the same. An independent check could not make it repeat.

**Test.** None, since it could not be staged.
