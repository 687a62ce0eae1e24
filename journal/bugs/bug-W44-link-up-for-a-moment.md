# W44: a link that came back for a moment ended every absence

**How it showed.** All parties were cut off, and the clock was held. The link came up for 0.25 s, and failed again. After one to three such flaps, log time ran at full pace and every right answer fell: 13 to 22 in each of five runs.

**Found by** a tester who attacked [W37's fix](bug-W37-lost-with-their-replica.md). The bug is older than that fix.

**Cause.** A line ended its party's absence with its first echo. But its own silence counted only once it had spoken for a rest, which is a second by default. So a line that lived for less ended an absence and began none.

**Fix.** The silence of a line that has ever echoed counts, and so does its giving up. A short line that is merely closed still means nothing.

**Test.** attendance `an_outage_goes_on_after_its_link_has_come_back_for_a_moment`. It fails without the fix.

The tester's cases ran once each with the fix, with three flaps, at loads of 156 and 196. Log time gained 0 ms. None of 17 right answers fell with all parties cut off, and none of 26 with a site.

**What it costs.** A bonded party that vanishes in its first second is now missed like any other, within the same reserve.

**What is left.** A line that echoes no padding must still settle first. If a flap lets the old lines' resets through and no new line, the parties have gone, as [behind a proxy](bug-W1-deaf-leader.md#what-no-design-can-remove).
