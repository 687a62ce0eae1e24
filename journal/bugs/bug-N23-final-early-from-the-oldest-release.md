# N23: an upgrade from 81b9cd0 makes pending answers final early

**Found** while [writing that upgrade](../decisions/upgrade-from-the-oldest.md).

**How it shows.** A local market's checked pending answers become final at the upgrade, before their windows close. On five hosts that takes `--close-windows`.
Also, a watcher of `4071d756` that is left running cannot read an upgraded judge's feed. It says that it is ready, and loses its seat's bond.

**Cause.** No later release can run the oldest release's models, so nobody could challenge those answers afterwards. The old watcher cannot be changed.

**Fix.** A local upgrade runs the old market until every window has closed, as the guide advises on five hosts. Only `--close-windows` makes an answer final early. That also removed the reading of old watchers' bookmarks.

**Cost.** Such an upgrade takes up to a whole window.

**What cannot be fixed.** The old watcher's readiness is its own program's. The guide has every party restart on the new release, within the grace.

**Test.** `no_answer_of_the_oldest_release_is_final_before_its_window_has_closed`. It used to convert the backup directly, and now runs the upgrade, since that is where the wait is.
